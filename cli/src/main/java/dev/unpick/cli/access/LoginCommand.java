package dev.unpick.cli.access;

import static java.util.Objects.requireNonNull;

import dev.unpick.client.DeviceSignOn;
import dev.unpick.client.wire.Grants;
import dev.unpick.client.wire.SignOn;
import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "login",
    description = "Sign on through your firm's provider. Later commands then act as you.")
public final class LoginCommand extends TerminalCommand {
  @Mixin private ClusterOption clusterOption = new ClusterOption();

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Reach these nodes without a cluster file. They are remembered.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--authority",
      paramLabel = "PEM",
      description = "With --url, the certificate to trust.",
      converter = SmallFile.class)
  private @Nullable Path authority;

  @Override
  protected Object run(Terminal terminal) throws IOException, InterruptedException {
    if (!urls.isEmpty()) {
      return signOn(terminal, urls, authority);
    }
    Optional<SavedLogin> last = SavedLogin.find();
    if (last.isPresent() && !clusterOption.isAtHand()) {
      return signOn(terminal, last.get().urls(), last.get().trusted());
    }
    Cluster cluster = clusterOption.read();
    return signOn(terminal, cluster.urls(), cluster.tls() ? cluster.authority() : null);
  }

  private static Grants.Holder signOn(Terminal terminal, List<URI> nodes, @Nullable Path authority)
      throws IOException, InterruptedException {
    try (var signOn = new DeviceSignOn(nodes, authority)) {
      SignOn.Started started = signOn.start();
      terminal.warn("Open " + started.url() + " and confirm the code " + started.userCode());
      SignOn.Finished finished = signOn.await(started);
      Grants.Holder holder = requireNonNull(finished.holder());
      SavedLogin.of(
              nodes.stream().map(node -> node.resolve("/")).toList(),
              authority == null ? null : authority.toAbsolutePath().toString(),
              finished)
          .save();
      terminal.say(
          "You are %s (%s) until %s."
              .formatted(
                  holder.principal(),
                  holder.role(),
                  finished.renewal() == null
                      ? holder.expires()
                      : "the provider ends your session"));
      return holder;
    }
  }

  @Command(name = "logout", description = "Delete the token that login has kept.")
  public static final class Logout extends TerminalCommand {
    @Override
    protected Object run(Terminal terminal) throws IOException {
      boolean was = SavedLogin.forget();
      terminal.say(was ? "You are signed out." : "You were not signed on.");
      return Map.of("signedOut", was);
    }
  }
}
