package dev.unpick.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Write;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class EarlierInsertsTest {
  /** Up to value format 2, that was recorded just like a row that is inserted with the count. */
  @Test
  void anEarlierReleasesAddToARowThatItCreatedStaysAnAddWhenTheRowComesBack() {
    Cells created = Cells.of(Value.Flag.TRUE, Value.ofCount(1));
    var recorded = new Write(new RowRef(0, "tea"), Cells.ALL, 0, created, Cells.EMPTY, false);

    Write kept = Objects.requireNonNull(KeptWrites.undecided(recorded, true));

    long count = kept.applyTo(1, Value.ofCount(100)).count();
    KnownBug.stillBreaks(() -> assertThat(count).isEqualTo(101));
  }
}
