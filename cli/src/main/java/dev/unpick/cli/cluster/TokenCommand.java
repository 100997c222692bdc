package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ClusterOption;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick token}. */
@Command(
    name = "token",
    description = "Print signed tokens, made with the cluster's keys, and put that on record.")
public final class TokenCommand extends TerminalCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  @Parameters(
      arity = "1..*",
      paramLabel = "PRINCIPAL",
      description =
          "Whom it names. Give each agent its own. Several get a line each: the name, a space and"
              + " the token.")
  private List<String> principals = new ArrayList<>();

  @Option(
      names = "--label",
      paramLabel = "KEY=VALUE",
      description = "Such as model=v7. History records it, and it can be revoked. May be repeated.")
  private List<String> labels = new ArrayList<>();

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "agent (the default), staff, operator, on-call or auditor.")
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
      List<String> labels,
      String expires,
      boolean recorded) {}

  record Several(List<Minted> tokens) {}

  @Override
  protected Object run(Terminal terminal) throws IOException {
    if (principals.size() > Orders.MAX_NAMES) {
      throw new CommandFailure("One command makes at most " + Orders.MAX_NAMES + " tokens");
    }
    Cluster cluster = clusterOption.read();
    Scope rights = scope == null ? Scope.EVERYTHING : Scope.parse(scope);
    for (String service : rights.services().toList()) {
      if (cluster.services().stream().noneMatch(spec -> spec.name().equals(service))) {
        throw new CommandFailure(cluster.file() + " has no service " + service);
      }
    }
    List<Identity> identities =
        principals.stream()
            .map(name -> Identity.of(name, role, lifetime).withScope(rights).labelled(labels))
            .toList();
    var tokens = new Tokens(cluster.name(), KeyRing.open(cluster.secrets()));
    List<String> made = identities.stream().map(tokens::mint).toList();
    boolean recorded = note(terminal, cluster, tokens, made);
    var minted = new ArrayList<Minted>();
    for (Identity identity : identities) {
      String token = made.get(minted.size());
      terminal.say(made.size() == 1 ? token : identity.principal() + " " + token);
      minted.add(
          new Minted(
              token,
              identity.principal(),
              role.toString(),
              rights.toString(),
              identity.labels(),
              identity.expires().toString(),
              recorded));
    }
    return minted.size() == 1 ? minted.getFirst() : new Several(minted);
  }

  /** A token may be needed before the first start, or to resume a cluster that has halted. */
  private boolean note(Terminal terminal, Cluster cluster, Tokens tokens, List<String> made) {
    String own = tokens.mint(Identity.of(maker, Role.OPERATOR, Duration.ofHours(1)));
    try (UnpickClient client = Clients.builder(cluster, own).deadline(PATIENCE).connect()) {
      UnpickClient.await(client.operator(own).noteTokens(made, reason));
      return true;
    } catch (RefusedException refused) {
      if (!refused.problem().retryable()) {
        throw refused;
      }
      terminal.warn(
          (made.size() == 1 ? "This token is" : "These tokens are")
              + " not on record, since the cluster does not answer.");
      return false;
    }
  }
}
