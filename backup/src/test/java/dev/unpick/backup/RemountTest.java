package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A share is unmounted, and mounted again, in the middle of a round of uploads. */
class RemountTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMomentOfAMountLeavesAHole(boolean logsAreCut) throws IOException {
    var softly = new SoftAssertions();
    int step = 1;
    while (mountsAt(step, logsAreCut, softly)) {
      step++;
    }

    assertThat(step).isGreaterThan(40);
    softly.assertAll();
  }

  /** Returns whether the uploads had so many steps. */
  private boolean mountsAt(int step, boolean logsAreCut, SoftAssertions softly) throws IOException {
    var store = new WatchedStore(folder.resolve(step + "/backup"));
    Path share = store.root.resolveSibling("share");
    try (var cluster = new FakeCluster(share.resolveSibling("cluster"), store, Incarnation.FIRST)) {
      cluster.work();
      if (logsAreCut) {
        cluster.groups.forEach(FakeCluster.Group::dropLog);
      }
      rename(store.root, share);
      Folders.create(store.root);
      var steps = new AtomicInteger();
      store.fails =
          () -> {
            if (steps.incrementAndGet() == step) {
              Folders.delete(store.root);
              rename(share, store.root);
            }
            return false;
          };
      cluster.work();
      cluster.work();
      if (steps.get() < step) {
        return false;
      }
      long last = cluster.work();

      softly
          .assertThatCode(
              () -> {
                Cut latest = cluster.backup.latestCut();
                assertThat(latest.micros()).isGreaterThanOrEqualTo(last);
                cluster.assertRestores(latest);
              })
          .as("mounted at step %d", step)
          .doesNotThrowAnyException();
      return true;
    }
  }

  private static void rename(Path from, Path to) {
    assertThat(from.toFile().renameTo(to.toFile())).isTrue();
  }
}
