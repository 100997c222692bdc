package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ClusterOption;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.node.Clients;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick token}. */
@Command(
    name = "token",
    description = "Print a signed token, made with the cluster's keys, and put that on record.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class TokenCommand extends TerminalCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  @Parameters(paramLabel = "PRINCIPAL", description = "Whom it names. Give each agent its own.")
  private String principal;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "agent (the default), staff, operator or auditor.")
  private Role role = Role.AGENT;

  @Option(
      names = "--scope",
      paramLabel = "RIGHTS",
      description = "Such as 'orders:write billing:read billing.pay:call'. Default: every service.")
  private @Nullable String scope;

  @Option(
      names = "--lifetime",
      paramLabel = "SPAN",
      description = "Such as 15m or 30d. Default: 24h.")
  private Duration lifetime = Duration.ofHours(24);

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record.")
  private String reason = "None was given";

  @Option(
      names = "--as",
      paramLabel = "PRINCIPAL",
      description = "Who makes it, for the record. Default: your login name.")
  private String maker = System.getProperty("user.name");

  @Mixin private ClusterOption clusterOption = new ClusterOption();

  record Minted(
      String token,
      String principal,
      String role,
      String scope,
      String expires,
      boolean recorded) {}

  @Override
  protected Minted run(Terminal terminal) throws IOException {
    Cluster cluster = clusterOption.read();
    Scope rights = scope == null ? Scope.EVERYTHING : Scope.parse(scope);
    for (String service : rights.services().toList()) {
      if (cluster.services().stream().noneMatch(spec -> spec.name().equals(service))) {
        throw new CommandFailure(cluster.file() + " has no service " + service);
      }
    }
    Identity identity = Identity.of(principal, role, lifetime).withScope(rights);
    var tokens = new Tokens(cluster.name(), KeyRing.open(cluster.secrets()));
    String token = tokens.mint(identity);
    boolean recorded = note(terminal, cluster, tokens, token);
    terminal.say(token);
    return new Minted(
        token,
        principal,
        role.toString(),
        rights.toString(),
        identity.expires().toString(),
        recorded);
  }

  /** A token may be needed before the first start, or to resume a cluster that has halted. */
  private boolean note(Terminal terminal, Cluster cluster, Tokens tokens, String token) {
    String own = tokens.mint(Identity.of(maker, Role.OPERATOR, Duration.ofHours(1)));
    try (UnpickClient client = Clients.builder(cluster, own).deadline(PATIENCE).connect()) {
      UnpickClient.await(client.operator(own).noteToken(token, reason));
      return true;
    } catch (RefusedException refused) {
      if (!refused.problem().retryable()) {
        throw refused;
      }
      terminal.warn("This token is not on record, since the cluster does not answer.");
      return false;
    }
  }
}
