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
import org.jspecify.annotations.Nullable;

/**
 * The last upgrade that a node has switched for. A service manager may go on starting an earlier
 * build, which then hands over. So earlier builds read this, and pass over members that are new.
 *
 * @param replaced the digests of all builds that upgrades have replaced here
 * @param digest that of the build which was decided on. Null if release 0.7.0 wrote this
 * @param before the switch before it, which counts again if this one is taken back
 */
public record LastSwitch(
    long serial,
    String build,
    List<String> replaced,
    @Nullable String digest,
    @Nullable LastSwitch before) {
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
    Optional<LastSwitch> earlier =
        read(data)
            .map(it -> it.serial == upgrade.serial() ? it.before : it)
            .map(it -> new LastSwitch(it.serial, it.build, it.replaced, it.digest, null));
    List<String> replaced =
        Stream.concat(
                earlier.stream().flatMap(it -> it.replaced.stream()), Stream.of(upgrade.from()))
            .distinct()
            .filter(it -> !it.equals(digest))
            .toList();
    new LastSwitch(upgrade.serial(), upgrade.build(), replaced, digest, earlier.orElse(null))
        .write(data);
  }

  private void write(Path data) throws IOException {
    Durable.replace(data.resolve(FILE), Json.write(this).getBytes(StandardCharsets.UTF_8));
  }

  /** Takes a switch back that the cluster, whose last upgrade is given, has not made after all. */
  static void withdrawUnless(Path data, Upgrade decision) throws IOException {
    LastSwitch last = read(data).orElse(null);
    if (last == null
        || !last.replaced.contains(decision.from())
        || (last.serial == decision.serial() && (decision.isOpen() || decision.isDecided()))) {
      return;
    }
    if (last.before == null) {
      Files.delete(data.resolve(FILE));
      Durable.sync(data);
    } else {
      last.before.write(data);
    }
  }

  public static boolean hasReplacedThisBuild(NodeSpec node) throws IOException {
    return read(node.data()).filter(it -> it.replaced.contains(RunningBuild.DIGEST)).isPresent();
  }

  /**
   * The command that starts a node on the build which has replaced this one. Empty if none has, or
   * if the owner has taken it away, or put another under its name.
   */
  public static Optional<List<String>> successor(Cluster cluster, NodeSpec node)
      throws IOException {
    try {
      for (LastSwitch each = read(node.data()).orElse(null);
          each != null && each.replaced.contains(RunningBuild.DIGEST);
          each = each.before) {
        var build = new InstalledBuild(cluster, each.build);
        BuildCheck.Passed passed = build.exists() ? build.check(node, null) : null;
        if (passed != null && passed.digest().equals(each.digest)) {
          return Optional.of(passed.command());
        }
      }
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
