package dev.unpick.cli.access;

import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that can reach a running cluster, if it needs to. */
public abstract class ConnectingCommand extends TerminalCommand {

  @Mixin private ClusterOption clusterOption = new ClusterOption();

  @Option(
      names = "--as",
      paramLabel = "PRINCIPAL",
      order = 901,
      description =
          "Who acts, with a token made from the cluster's keys. Default: your login name.")
  private @Nullable String principal;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      order = 902,
      description = "Act with the token in this file. Default: $UNPICK_TOKEN, if it is set.",
      converter = SmallFile.class)
  private @Nullable Path tokenFile;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      order = 903,
      description = "Reach these nodes without a cluster file. It needs a token.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--authority",
      paramLabel = "PEM",
      order = 904,
      description = "With --url, the certificate to trust.",
      converter = SmallFile.class)
  private @Nullable Path authority;

  protected final Cluster cluster() throws IOException {
    return clusterOption.read();
  }

  /** Makes or reads the token anew. */
  protected final Connection connect() throws IOException {
    String given = tokenFile != null ? Files.readString(tokenFile) : System.getenv("UNPICK_TOKEN");
    if (given != null && principal != null) {
      throw new CommandFailure("A token says who acts, so --as cannot go with one");
    }
    Optional<SavedLogin> login =
        given == null && principal == null ? SavedLogin.find() : Optional.empty();
    if (login.isPresent() && isMeant(login.get())) {
      return login.get().open();
    }
    if (!urls.isEmpty()) {
      if (given == null) {
        throw new CommandFailure(
            "--url needs a token, in --token-file or UNPICK_TOKEN, or unpick login");
      }
      return Connection.open(urls, authority, given.strip());
    }
    Cluster cluster = cluster();
    if (login.isPresent() && login.get().isSignedBy(cluster)) {
      return login.get().open(token -> Connection.open(cluster, token));
    }
    return given == null
        ? Connection.asOperator(cluster, principal)
        : Connection.open(cluster, given.strip());
  }

  private boolean isMeant(SavedLogin login) throws IOException {
    return urls.isEmpty()
        ? !clusterOption.isAtHand() || login.isAtAnyOf(cluster().urls())
        : login.isAtAnyOf(urls);
  }
}
