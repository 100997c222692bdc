package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node b is resumed without a, which goes on uploading to the same place. */
class ForkedBackupTest {
  private final List<Long> saved = new ArrayList<>();
  private FakeCluster leftOut;
  private FakeCluster resumed;

  @BeforeEach
  void fork(@TempDir Path folder) throws IOException {
    var store = new WatchedStore(folder.resolve("backup"));
    leftOut = new FakeCluster(folder.resolve("a"), store, Incarnation.FIRST);
    resumed = new FakeCluster(folder.resolve("b"), store, Incarnation.FIRST);
    elect(leftOut, 0);
    saved.add(write(leftOut));
    resumed.groups.forEach(group -> group.write(10));
    leftOut.shipAll();
    resume();
  }

  @AfterEach
  void stop() {
    leftOut.close();
    resumed.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeWithinTheForkHasTheResumedSidesWrites(boolean isChosen) throws IOException {
    for (int round = 0; round < 3; round++) {
      bothWork();
      bothWork();
      elect(leftOut, 0);
      bothWork();
      resumed.restart(1);
    }
    if (isChosen) {
      resume();
      write(resumed);
      resumed.shipAll();
    }

    saved.forEach(at -> resumed.assertRestores(resumed.backup.cutAt(Window.instant(at))));
  }

  @Test
  void eitherSideCanBeNamed_andHasToBe() throws IOException {
    for (int round = 0; round < 2; round++) {
      bothWork();
      elect(leftOut, 0);
      bothWork();
    }
    leftOut.shipAll();

    assertThat(resumed.backup.cutAt(Window.instant(saved.getFirst())).undecided()).isEmpty();
    for (long at : saved.subList(1, saved.size())) {
      Cut cut = resumed.backup.cutAt(Window.instant(at));
      assertThat(cut.undecided()).hasSameSizeAs(resumed.groups);
      Cut other = cut.of(Cut.Side.LEFT_OUT);
      assertThat(other.undecided()).isEmpty();
      leftOut.assertRestores(other);
      leftOut.assertRestores(cut.matching(other.digest()));
      resumed.assertRestores(cut.of(Cut.Side.RESUMED));
    }
  }

  @Test
  void aSideThatLacksATimeGetsNothingOfTheOther() throws IOException {
    bothWork();
    long unsaved = write(resumed);
    resumed.shipAll();
    write(leftOut);
    leftOut.restart(0);
    bothWork();
    bothWork();

    Cut cut = resumed.backup.cutAt(Window.instant(unsaved));

    assertThat(cut.undecided()).hasSameSizeAs(resumed.groups);
    assertThatThrownBy(() -> cut.of(Cut.Side.LEFT_OUT)).hasMessageContaining("incomplete");
  }

  @Test
  void soHasTheLatest_thoughTheOtherSideUploadedLast() throws IOException {
    bothWork();
    write(leftOut);
    leftOut.shipAll();

    assertLatestHas(resumed, saved.getLast());
  }

  @Test
  void pruningKeepsThem() throws IOException {
    for (int hour = 0; hour < 4; hour++) {
      bothWork();
      pass(Duration.ofHours(1));
      bothWork();
    }
    resumed.backup.prune(resumed.incarnation, Duration.ofMinutes(90));

    long earliest = resumed.incarnation.windows().getFirst().earliestMicros();
    resumed.assertRestores(resumed.backup.cutAt(Window.instant(earliest)));
  }

  @Test
  void aTimeBeforeTheResumeHasWhatThatLost() throws IOException {
    long lost = write(leftOut);
    leftOut.shipAll();
    resume();
    resumed.shipAll();

    leftOut.assertRestores(leftOut.backup.cutAt(Window.instant(lost)));
  }

  @Test
  void theOtherSideIsBackedUpIfItStartsAfterTheResumedOneHasEnded() throws IOException {
    write(resumed);
    resumed.shipAll();
    leftOut.restart(0);
    leftOut.shipAll();
    long last = write(leftOut);
    leftOut.shipAll();

    assertLatestHas(leftOut, last);
  }

  private void resume() {
    pass(Duration.ofSeconds(2));
    resumed.lineage = resumed.now / 1000;
    elect(resumed, 1);
  }

  /** The side that was left out is the first to vouch for the other's writes. */
  private void bothWork() throws IOException {
    write(leftOut);
    saved.add(write(resumed));
    pass(Duration.ofSeconds(1));
    leftOut.shipAll();
    pass(Duration.ofSeconds(1));
    resumed.shipAll();
  }

  private long write(FakeCluster side) {
    pass(Duration.ofSeconds(1));
    return side.groups.stream().mapToLong(group -> group.write(10)).max().orElseThrow();
  }

  private void pass(Duration time) {
    leftOut.pass(time);
    resumed.pass(time);
  }

  private static void elect(FakeCluster side, int node) {
    side.groups.forEach(group -> group.elect(node));
  }

  private static void assertLatestHas(FakeCluster side, long write) {
    Cut latest = side.backup.latestCut();
    assertThat(latest.micros()).isGreaterThanOrEqualTo(write);
    side.assertRestores(latest);
  }
}
