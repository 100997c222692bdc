package dev.unpick.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.api.RepairView;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillTest {
  private static final Settings SETTINGS = Settings.defaults("drill");

  @TempDir Path folder;

  @Test
  void eachRoundReachesEveryKindOfActionAndEffect() {
    try (var drill = new Drill(SETTINGS, folder, () -> {})) {
      for (int round = 0; round < 3; round++) {
        RepairView repair = drill.round();

        assertThat(repair.settled()).isTrue();
        assertThat(repair.partitions())
            .flatMap(share -> share.tally().actions().keySet())
            .contains("$edit", "checkOut", "bill", "credit", "quote", "rent");
        assertThat(repair.partitions())
            .flatMap(share -> share.tally().outside().keySet())
            .contains("booking", "mail", "posting");
      }
    }
  }

  @Test
  void closingDoesNotWaitForADrillThatIsStuck() {
    var stuck = new CompletableFuture<Boolean>();
    var freed = new CompletableFuture<Boolean>();
    var thread =
        new DrillThread(
            SETTINGS,
            folder.resolve("drill"),
            () -> {},
            () -> false,
            () -> stuck.complete(true) && freed.join(),
            () -> 0);
    stuck.join();

    try {
      assertThat(CompletableFuture.runAsync(thread::close)).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      freed.complete(false);
    }
  }

  @Test
  void duringARepairItOnlyRemovesWhatACrashLeft() throws Exception {
    Path own = Files.createDirectories(folder.resolve("drill/group-0")).getParent();
    var asked = new CountDownLatch(1);

    try (var _ =
        new DrillThread(
            SETTINGS,
            own,
            () -> {},
            () -> true,
            () -> {
              asked.countDown();
              return true;
            },
            () -> 0)) {
      asked.await();
    }

    assertThat(own).doesNotExist();
  }
}
