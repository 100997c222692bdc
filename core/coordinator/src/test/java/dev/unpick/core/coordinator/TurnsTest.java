package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.store.MemoryStore;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private static final long STEP_MICROS = 10_000;

  private final Register<Turns.Row> stored =
      new StoredProgress(new Staging(new MemoryStore(), 1, 100)).turns();
  private Turns turns = new Turns(stored, 2);
  private boolean holdUp = true;
  private long now = 1_000_000_000;

  private void run(long millis, Set<Integer> absent) {
    for (long end = now + millis * 1000; now < end; now += STEP_MICROS) {
      turns.observe(absent, holdUp && !absent.isEmpty(), absent::contains, now);
    }
  }

  private void takeTurns(long millis, int count) {
    for (int turn = 0; turn < count; turn++) {
      run(millis, Set.of(1 + turn % 2));
    }
  }

  @Test
  void theFourthAbsenceInARowIsATurn_untilItHasLastedTwiceAsLong() {
    takeTurns(2000, 3);
    assertThat(turns.areTaken(now)).isFalse();

    run(4000, Set.of(2));
    assertThat(turns.areTaken(now)).isTrue();
    run(2000, Set.of(2));
    assertThat(turns.areTaken(now)).isFalse();
  }

  @Test
  void restartsBesideOneLongOutageAreNoTurns() {
    for (int restart = 0; restart < 5; restart++) {
      List.of(Set.of(1, 2), Set.of(1)).forEach(absent -> run(2000, absent));
    }

    assertThat(turns.areTaken(now)).isFalse();
  }

  @Test
  void absencesThatOverlapCountEach_onceTheLongestHasEnded() {
    List.of(Set.of(1), Set.of(1, 2), Set.of(1), Set.of(1, 3), Set.of(1))
        .forEach(absent -> run(900, absent));
    assertThat(turns.areTaken(now)).isFalse();

    run(4000, Set.of(4));
    assertThat(turns.areTaken(now)).isTrue();
  }

  @Test
  void partitionsThatComeBackTogetherAreOneAbsence() {
    List.of(Set.of(1), Set.of(1, 2), Set.of(1, 2, 3)).forEach(absent -> run(500, absent));
    List.of(Set.of(2, 3), Set.of(3), Set.of(4)).forEach(absent -> run(100, absent));

    assertThat(turns.areTaken(now)).isFalse();
  }

  @Test
  void shortAbsencesCountTogether() {
    takeTurns(100, 8);
    assertThat(turns.areTaken(now)).isFalse();

    takeTurns(100, 8);
    assertThat(turns.areTaken(now)).isTrue();
  }

  @Test
  void absencesThatHoldNothingUpBeginNoRow_butKeepOneGoing() {
    holdUp = false;
    takeTurns(2000, 4);
    assertThat(turns.areTaken(now)).isFalse();

    holdUp = true;
    run(2000, Set.of(3));
    holdUp = false;
    takeTurns(2000, 3);
    assertThat(turns.areTaken(now)).isTrue();
  }

  @Test
  void aCalmSpellEndsTheRow() {
    takeTurns(2000, 4);
    run(2500, Set.of());
    takeTurns(2000, 2);

    assertThat(turns.areTaken(now)).isFalse();
  }

  @Test
  void aNewLeaderGoesOnCounting_butNotForAnotherEpoch() {
    takeTurns(2000, 2);
    turns = new Turns(stored, 2);
    takeTurns(2000, 2);

    assertThat(turns.areTaken(now)).isTrue();
    assertThat(new Turns(stored, 4).areTaken(now)).isFalse();
  }
}
