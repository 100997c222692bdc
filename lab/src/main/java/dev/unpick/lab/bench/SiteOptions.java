package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a run keeps its files and ports. Commands that start a cluster mix these in. */
public final class SiteOptions {
  static final String LOOPBACK = "127.0.0.1";

  @Option(
      names = "--folder",
      paramLabel = "DIR",
      description = "Where to make the run's own folder. Default: ${DEFAULT-VALUE}.")
  Path folder = Path.of(".unpick");

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "Use the first free ports from this one up. Default: ${DEFAULT-VALUE}.")
  int port = 7100;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "For each group: 3 or 5. Default: ${DEFAULT-VALUE}.")
  int replicas = 3;

  @Option(names = "--tls", description = "Use TLS, although the cluster is on loopback.")
  boolean tls;

  @Option(
      names = "--node-memory",
      paramLabel = "SIZE",
      description = "Each node's heap, like 512m.")
  @Nullable String memory;

  @Option(names = "--keep-files", description = "Leave the run's folder, with its stores and logs.")
  boolean keepFiles;

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      description =
          "Spread the nodes over these machines. The run tells you when to start and stop them.")
  List<String> hosts = List.of();

  @Option(
      names = "--zones",
      paramLabel = "ZONE",
      split = ",",
      description = "The zones of --hosts, which are dealt to them in turn.")
  List<String> zones = List.of();

  @Option(
      names = "--own-host",
      paramLabel = "HOST",
      description = "With --hosts, the name by which the nodes reach this machine's stand-ins.")
  String ownHost = LOOPBACK;

  @Option(
      names = "--loaded-in",
      paramLabel = "DIR",
      description =
          "Take the history from the folder of a like run that loaded it and started no node,"
              + " perhaps on an earlier release.")
  @Nullable Path loadedIn;

  /** Nodes beyond those that a group needs. */
  public int spareNodes;

  /** Null for the cluster file's default. */
  public @Nullable Integer replaceAfterSeconds;

  /** Where the cluster backs up to, if anywhere. A folder starts from the run's own. */
  public @Nullable String backup;

  /**
   * When the history ends. For one that another run loaded, this errs early, so that a revocation
   * from the start of its night covers the night's first action.
   */
  public long dawnMicros() throws IOException {
    return loadedIn == null
        ? Span.nowMicros()
        : Files.getLastModifiedTime(loadedIn.resolve("cluster.yaml")).to(TimeUnit.MICROSECONDS)
            - TimeUnit.MINUTES.toMicros(1);
  }

  public boolean isElsewhere() {
    return !hosts.isEmpty();
  }

  public static SiteOptions in(Path folder, int lowestPort) {
    var options = new SiteOptions();
    options.folder = folder;
    options.port = lowestPort;
    return options;
  }
}
