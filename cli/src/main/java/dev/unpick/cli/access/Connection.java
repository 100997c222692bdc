package dev.unpick.cli.access;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Schema;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Inspector;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A client and the token that a command acts with.
 *
 * @param missing the groups without which the command has shown something
 */
public record Connection(UnpickClient client, Token bearer, Set<String> missing)
    implements AutoCloseable {
  /** Long enough for a large import or a long watch. It never leaves this process's requests. */
  private static final Duration OWN_TOKEN_LIFETIME = Duration.ofHours(24);

  private static final Duration START_PATIENCE = Duration.ofSeconds(20);

  /** A person's is replaced while a command runs. */
  public interface Token extends AutoCloseable {
    String current();

    @Override
    default void close() {}
  }

  /** With a token made from the cluster's keys, for a principal or else for the user. */
  public static Connection asOperator(Cluster cluster, @Nullable String principal) {
    String name = principal != null ? principal : System.getProperty("user.name");
    return open(
        cluster,
        new Tokens(cluster.name(), KeyRing.open(cluster.secrets()))
            .mint(Identity.of(name, Role.OPERATOR, OWN_TOKEN_LIFETIME)));
  }

  static Connection open(Cluster cluster, String token) {
    Path authority = cluster.tls() ? cluster.authority() : null;
    return open(cluster.urls(), authority, token, () -> LocalCluster.isDown(cluster));
  }

  static Connection open(List<URI> urls, @Nullable Path authority, String token) {
    return open(urls, authority, token, () -> false);
  }

  /** Nodes that do not answer may all be starting, as in an upgrade, unless it is known better. */
  private static Connection open(
      List<URI> urls, @Nullable Path authority, String token, BooleanSupplier isDown) {
    try {
      return open(urls, authority, token, Duration.ZERO);
    } catch (CommandFailure silence) {
      String why = String.valueOf(silence.getMessage());
      if (why.contains("its certificate")
          || (!why.contains("stopped responding") && isDown.getAsBoolean())) {
        throw silence;
      }
      return open(urls, authority, token, START_PATIENCE);
    }
  }

  private static Connection open(
      List<URI> urls, @Nullable Path authority, String token, Duration patience) {
    var builder = UnpickClient.builder(urls, token).connectWithin(patience);
    try {
      return new Connection(
          (authority == null ? builder : builder.trust(authority)).connect(),
          () -> token,
          new LinkedHashSet<>());
    } catch (RefusedException refused) {
      if (refused.problem() != Problem.UNAVAILABLE) {
        throw refused;
      }
      boolean mayDistrust =
          authority == null && urls.stream().anyMatch(url -> "https".equals(url.getScheme()));
      throw new CommandFailure(
          "No node answers at %s. Is the cluster up%s? (%s)"
              .formatted(
                  Words.some(urls.stream().map(URI::toString).toList()),
                  mayDistrust ? ", and does it need --authority" : "",
                  refused.getMessage()),
          refused);
    }
  }

  /** The same client, which from now on acts with the other token. */
  Connection with(Token other) {
    return new Connection(client, other, missing);
  }

  /** Ask anew for each request. */
  public String token() {
    return bearer.current();
  }

  public Operator operator() {
    return client.operator(token());
  }

  public Inspector inspector() {
    return client.inspect(token());
  }

  /** For what is only shown. It does not wait for silent groups, and the command names them. */
  public Inspector listings() {
    return client.inspect(token(), missing::addAll);
  }

  public RepairView repair(long id) {
    return await(operator().show(id));
  }

  public Schema.Table table(QualifiedName name) {
    Schema.Service service =
        named(
            await(client.schema()).services(),
            Schema.Service::name,
            name.service(),
            "The cluster has no service");
    if (service.tables().isEmpty()) {
      throw new CommandFailure(name.service() + " has no table that this token may read");
    }
    return named(
        service.tables(), Schema.Table::name, name.name(), name.service() + " has no table");
  }

  private static <T> T named(List<T> all, Function<T, String> nameOf, String name, String lack) {
    return all.stream()
        .filter(one -> nameOf.apply(one).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandFailure(
                    "%s %s. It has: %s"
                        .formatted(
                            lack,
                            name,
                            all.stream().map(nameOf).collect(Collectors.joining(", ")))));
  }

  @Override
  public void close() {
    bearer.close();
    client.close();
  }
}
