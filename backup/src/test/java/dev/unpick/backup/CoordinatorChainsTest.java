package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.CommitTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a restore can learn of the coordinator's later time. */
class CoordinatorChainsTest {
  private record Seen(long micros, long scraps, boolean isWhole) {}

  private WatchedStore store;
  private FakeCluster cluster;
  private FakeCluster.Group coordinator;
  private long cut;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    store = new WatchedStore(folder.resolve("backup"));
    cluster = new FakeCluster(folder.resolve("cluster"), store, Incarnation.FIRST);
    coordinator = cluster.groups.getFirst();
    cut = cluster.work();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void eachHistoryThatAResumeHasEndedIsReadToItsEnd() throws IOException {
    var ends = new ArrayList<Seen>();
    for (int resume = 0; resume < 2; resume++) {
      order();
      ends.add(new Seen(order(), 0, true));
      cluster.pass(Duration.ofMinutes(5));
      cluster.lineage = cluster.now / 1000;
      coordinator.goBackTo(1);
      order();
    }
    ends.add(new Seen(order(), 0, true));

    assertThat(read(cut)).isEqualTo(ends);
    assertThat(read(ends.getLast().micros - 1)).containsExactly(ends.getLast());
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedLogCostsOnlyItsOwnBatches(DamagedObjectsTest.Damage damage) throws IOException {
    long before = order();
    List<Path> sound = filesIn("log");
    order();
    List<Path> struck = filesIn("log").stream().filter(it -> !sound.contains(it)).toList();
    order();
    for (Path log : struck) {
      damage.strike(log);
    }

    assertThat(read(cut)).containsExactly(new Seen(before, 1, false));
  }

  @Test
  void anUnreadableLastLogMayHaveHadOrders() throws IOException {
    long before = order();
    List<Path> sound = filesIn("log");
    order();
    strikeAllBut(sound, "log", DamagedObjectsTest.Damage.LAST_BYTE);
    for (Path head : filesIn("heads")) {
      Files.delete(head);
    }

    assertThat(read(cut)).containsExactly(new Seen(before, 0, false));
  }

  @ParameterizedTest
  @EnumSource
  void theLogMakesUpForADamagedBase(DamagedObjectsTest.Damage damage) throws IOException {
    cluster.pass(Duration.ofHours(2));
    order();
    assertThat(filesIn("bases")).isNotEmpty();
    strikeAllBut(List.of(), "bases", damage);

    assertThat(read(cut)).containsExactly(new Seen(lastOrder(), 0, true));
  }

  @Test
  void aBaseMakesUpForADamagedLog() throws IOException {
    List<Path> sound = filesIn("log");
    order();
    strikeAllBut(sound, "log", DamagedObjectsTest.Damage.LAST_BYTE);
    cluster.pass(Duration.ofHours(2));
    order();

    assertThat(read(cut)).containsExactly(new Seen(lastOrder(), 0, true));
  }

  private long order() throws IOException {
    cluster.work();
    return lastOrder();
  }

  private long lastOrder() {
    return CommitTime.of(coordinator.log.getLast()).micros();
  }

  private List<Path> filesIn(String folder) throws IOException {
    return store.files().stream().filter(it -> it.toString().contains("/" + folder + "/")).toList();
  }

  private void strikeAllBut(List<Path> sound, String folder, DamagedObjectsTest.Damage damage)
      throws IOException {
    for (Path file : filesIn(folder)) {
      if (!sound.contains(file)) {
        damage.strike(file);
      }
    }
  }

  private List<Seen> read(long after) {
    var seen = new ArrayList<Seen>();
    CoordinatorChains.read(
        cluster.incarnation,
        after,
        cluster.newFolder(),
        end ->
            seen.add(
                new Seen(
                    CommitTime.of(end.store()).micros(),
                    end.scraps().lastBatch(),
                    end.trouble() == null)));
    return seen;
  }
}
