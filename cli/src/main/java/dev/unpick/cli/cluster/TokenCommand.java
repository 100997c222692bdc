package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ClusterOption;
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
@Command(name = "token", description = "Print a signed token, made with the cluster's keys.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class TokenCommand extends TerminalCommand {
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
      description = "Such as 'orders:write billing:read'. Default: every service.")
  private @Nullable String scope;

  @Option(
      names = "--lifetime",
      paramLabel = "SPAN",
      description = "Such as 15m or 30d. Default: 24h.")
  private Duration lifetime = Duration.ofHours(24);

  @Mixin private ClusterOption clusterOption = new ClusterOption();

  record Minted(String token, String principal, String role, String scope, String expires) {}

  @Override
  protected Minted run(Terminal terminal) throws IOException {
    Cluster cluster = clusterOption.read();
    Scope rights = scope == null ? Scope.EVERYTHING : Scope.parse(scope);
    for (String service : rights.readable()) {
      if (!service.equals("*")
          && cluster.services().stream().noneMatch(spec -> spec.name().equals(service))) {
        throw new CommandFailure(cluster.file() + " has no service " + service);
      }
    }
    Identity identity = Identity.of(principal, role, lifetime).withScope(rights);
    String token = new Tokens(cluster.name(), KeyRing.open(cluster.secrets())).mint(identity);
    terminal.say(token);
    return new Minted(
        token, principal, role.toString(), rights.toString(), identity.expires().toString());
  }
}
