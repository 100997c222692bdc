package dev.unpick.core.replay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Write;
import org.junit.jupiter.api.Test;

/** An insert of a price of 6 and a stock of 0 meets a row that a repair has restored. */
final class KeptWritesTest {
  private static final int STOCK = 2;

  private static Write kept(long noted) {
    Cells values = Cells.of(Value.Flag.TRUE, new Value.Whole(6));
    var insert = new Write(new RowRef(0, "tea"), Cells.ALL, noted, values, Cells.EMPTY, false);
    return requireNonNull(KeptWrites.undecided(insert, true));
  }

  @Test
  void itSetsTheStock() {
    assertThat(kept(Cells.bit(STOCK)).sets(STOCK)).isTrue();
  }

  @Test
  void alsoIfAnEarlierReleaseRecordedIt() {
    Write kept = kept(0);

    KnownBug.stillBreaks(() -> assertThat(kept.sets(STOCK)).isTrue());
  }
}
