package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.testsupport.KnownBug;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** K112. A history that is lost, or a replaced leader, may have used any later clock value. */
class LivePositionsTest {
  private static final long LATER = Long.MAX_VALUE;

  @Test
  void noLineageThatIsOnRecordIsDrawnAgain() {
    LivePositions positions = ofNewStore();
    var seen = new HashSet<Position>();

    for (long draw : new long[] {7, 7, 8, 7 + Position.LAST_LINEAGE, -1, -1}) {
      positions.beginLineage(seen.size(), draw);
      assertThat(seen.add(positions.at(LATER))).isTrue();
    }
  }

  @Test
  void norOneThatAnotherHistoryHasDrawnSinceTheyParted() {
    LivePositions one = ofNewStore();
    LivePositions other = ofNewStore();

    one.beginLineage(1, 7);
    other.beginLineage(1, 7 + Position.LAST_LINEAGE);

    KnownBug.stillBreaks(() -> assertThat(one.at(LATER)).isNotEqualTo(other.at(LATER)));
  }

  private static LivePositions ofNewStore() {
    return new LivePositions(1, new Staging(new MemoryStore(), 1, 4));
  }
}
