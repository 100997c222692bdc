package dev.unpick.node.upgrade;

import dev.unpick.model.Json;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The last upgrade that a node has switched for. A service manager may go on starting an earlier
 * build, which then hands over. So earlier builds read this, and pass over members that are new.
 *
 * @param replaced the digests of all builds that upgrades have replaced here
 */
public record LastSwitch(long serial, String build, List<String> replaced) {
  private static final String FILE = "upgraded.json";

  static Optional<LastSwitch> read(Path data) throws IOException {
    try {
      return Optional.of(Json.readAnswer(Files.readString(data.resolve(FILE)), LastSwitch.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          data.resolve(FILE) + " is damaged. Delete it, and start the node on the latest release",
          e);
    }
  }

  static void save(Path data, Upgrade upgrade, String digest) throws IOException {
    List<String> replaced =
        Stream.concat(
                read(data).stream().flatMap(it -> it.replaced.stream()), Stream.of(upgrade.from()))
            .distinct()
            .filter(it -> !it.equals(digest))
            .toList();
    var next = new LastSwitch(upgrade.serial(), upgrade.build(), replaced);
    Durable.replace(data.resolve(FILE), Json.write(next).getBytes(StandardCharsets.UTF_8));
  }

  /**
   * The command that starts a node on the build which has replaced this one. Empty if none has, or
   * if the owner has taken it away.
   */
  public static Optional<List<String>> successor(Cluster cluster, NodeSpec node)
      throws IOException {
    LastSwitch last = read(node.data()).orElse(null);
    if (last == null || !last.replaced.contains(RunningBuild.DIGEST)) {
      return Optional.empty();
    }
    var build = new InstalledBuild(cluster, last.build);
    try {
      return Optional.ofNullable(build.exists() ? build.check(node, null) : null)
          .filter(it -> !last.replaced.contains(it.digest()))
          .map(BuildCheck.Passed::command);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
