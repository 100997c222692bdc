package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;

import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * What a follower copies after it has missed more than its leader's log holds. The history goes
 * through Raft, so each replica has files of its own. Arguments: a folder, the megabytes of
 * history, and the megabytes that the follower misses.
 */
public final class CatchUpBenchmark {
  private CatchUpBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path root = Path.of(arguments[0]);
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      cluster.snapshotBytes = 32 << 20;
      cluster.startAll();
      cluster.addNoise(Integer.parseInt(arguments[1]));
      String follower = cluster.leader(0).equals("c") ? "b" : "c";
      cluster.awaitCaughtUp(follower);
      cluster.stop(follower);
      var before = cluster.snapshotFiles(follower);
      cluster.addNoise(Integer.parseInt(arguments[2]));

      long start = System.nanoTime();
      cluster.start(follower);
      cluster.awaitCaughtUp(follower);
      double seconds = (System.nanoTime() - start) / 1e9;

      var after = cluster.snapshotFiles(follower);
      long all = after.values().stream().mapToLong(Long::longValue).sum();
      after.keySet().removeAll(before.keySet());
      long fresh = after.values().stream().mapToLong(Long::longValue).sum();
      System.out.printf(
          Locale.ROOT,
          "caught up in %.1f s, with %d MB new of %d MB%n",
          seconds,
          fresh >> 20,
          all >> 20);
    } finally {
      Folders.delete(root);
    }
    System.exit(0);
  }
}
