package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No object that goes bad ends the backup, or stays unnoticed. */
class DamagedObjectsTest {
  enum Damage {
    FIRST_BYTE,
    LAST_BYTE,
    EMPTIED,
    DELETED;

    void strike(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      Files.delete(file);
      if (this == EMPTIED) {
        Files.createFile(file);
      } else if (this != DELETED && bytes.length > 0) {
        bytes[this == FIRST_BYTE ? 0 : bytes.length - 1] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  @TempDir Path folder;
  private WatchedStore store;
  private FakeCluster cluster;
  private int clusters;

  /** Each node's last log has a write. */
  @BeforeEach
  void start() throws IOException {
    store = new WatchedStore(folder.resolve(++clusters + "/backup"));
    cluster = new FakeCluster(store.root.resolveSibling("cluster"), store, Incarnation.FIRST);
    cluster.groups.forEach(group -> group.write(10));
    cluster.ship(0);
    cluster.groups.forEach(group -> group.write(10));
    cluster.ship(1);
    cluster.ship(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void onceTheAuditFindsNothingTheLatestTimeRestores(Damage damage) throws IOException {
    var softly = new SoftAssertions();
    int objects = store.files().size();
    for (int object = 0; object < objects; object++) {
      Path file = store.files().get(object);
      damage.strike(file);
      softly.assertThatCode(this::restartsAndMends).as("%s", file).doesNotThrowAnyException();
      stop();
      start();
    }

    assertThat(objects).isGreaterThan(10);
    softly.assertAll();
  }

  @ParameterizedTest
  @EnumSource
  void alsoIfAllHeadsAndLogsAreStruck(Damage damage) throws IOException {
    for (Path file : filesIn("(heads|log)")) {
      damage.strike(file);
    }

    restartsAndMends();
  }

  /** K402. The audit reads no snapshot's file, and of a busy hour's log only the end. */
  @ParameterizedTest
  @ValueSource(strings = {"log", "stores"})
  void aDayAfterAnEarlierObjectHasRottedEveryListedTimeRestores(String kind) throws IOException {
    var times = new ArrayList<Long>();
    List<Path> earlier = List.of();
    for (int hour = 0; hour < 4; hour++) {
      earlier = hour == 2 ? filesIn(kind) : earlier;
      cluster.pass(Duration.ofHours(1));
      times.add(cluster.work());
      times.add(cluster.work());
    }
    int refusals = 0;

    for (Path file : earlier) {
      byte[] sound = Files.readAllBytes(file);
      List<Path> gaps = filesIn("gaps");
      Damage.FIRST_BYTE.strike(file);
      boolean isRefused = !times.stream().allMatch(this::isSound);
      // The audit reads every index, and the leaders their latest snapshots.
      if (isRefused && isSound(times.getLast()) && !file.toString().matches(".*/\\d+-0-\\d+-.")) {
        refusals++;
        readBackForADay();
        assertThat(times.stream().filter(this::isListed))
            .as("%s", file)
            .contains(times.getLast())
            .allMatch(this::isSound);
      }
      Files.write(file, sound);
      filesIn("gaps").stream().filter(it -> !gaps.contains(it)).forEach(Folders::delete);
    }

    assertThat(refusals).isPositive();
    readBackForADay();
    assertThat(times).allMatch(this::isListed);
  }

  private void readBackForADay() {
    long step = TimeUnit.HOURS.toMicros(3);
    for (long from = cluster.now; from < cluster.now + 8 * step; from += step) {
      for (int node = 0; node < 2; node++) {
        new ReadBack(cluster.incarnation, node, 2).run(from, from + step);
      }
    }
  }

  private boolean isListed(long time) {
    return cluster.incarnation.windows().stream().anyMatch(it -> it.contains(time));
  }

  private boolean isSound(long time) {
    return BackupException.ifSound(() -> cluster.backup.cutAt(Window.instant(time)).check())
        .isPresent();
  }

  @Test
  void aDamagedFileGivesWayToASoundOneOfTheSameName() throws IOException {
    store.put("first/files/9999999999-7.zip", new byte[] {1});

    restartsAndMends();
  }

  @Test
  void aDamagedReleaseThatNoNodeKeepsIsDoneWithout() {
    store.put("first/files/1-6.zip", new byte[] {1});

    cluster.assertRestores(cluster.backup.latestCut());
  }

  @Test
  void aDamagedParentKeepsNoEarlierIncarnationFromBeingRestored() throws IOException {
    try (var later = FakeCluster.restoredFrom(cluster, store)) {
      later.pass(Duration.ofSeconds(2));
      later.ship(1);
      later.uploadBases();
      later.ship(1);
      Files.writeString(store.root.resolve(later.incarnation.name() + "/parent"), "rot");
    }

    assertThatThrownBy(cluster.backup::latestCut).hasMessageContaining("--incarnation first");
    cluster.assertRestores(cluster.backup.cut(Incarnation.FIRST, null));
  }

  private List<Path> filesIn(String folders) throws IOException {
    return store.files().stream()
        .filter(it -> it.toString().matches(".*/" + folders + "/.*"))
        .toList();
  }

  private void restartsAndMends() throws IOException {
    cluster.restart(0);
    cluster.restart(1);
    cluster.work();
    cluster.audit.run();
    long last = cluster.work();
    cluster.audit.run();

    assertThat(cluster.audit.problem()).isEmpty();
    Cut latest = cluster.backup.latestCut();
    assertThat(latest.micros()).isGreaterThanOrEqualTo(last);
    cluster.assertRestores(latest);
  }
}
