package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Write;
import dev.unpick.oracle.UnaffectedValues.Comparison;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which cells {@link UnaffectedValues} holds to be outside a repair's closure. */
final class ComparisonTest {
  private static final RowRef ROW = new RowRef(0, "row");
  private static final long NOTE = Cells.bit(1);
  private static final Write INSERT =
      new Write(ROW, Cells.ALL, 0, Cells.EMPTY.with(0, new Value.Flag(true)), Cells.EMPTY, false);

  private final Comparison comparison = new Comparison(List.of(), List.of(1L));

  private static Write note(boolean dormant) {
    return new Write(ROW, NOTE, 0, Cells.EMPTY.with(1, new Value.Text("x")), Cells.EMPTY, dormant);
  }

  @Test
  void aWriteToARestoredRowThatTheSameRepairTakesBackMayBeSeen() {
    comparison.take(null, INSERT);
    comparison.take(note(false), null);

    assertThat(~comparison.unaffected).isEqualTo(Cells.EXISTENCE | NOTE);
  }

  @Test
  void aWriteToARowThatThisRepairNeverRestoredMayNot() {
    comparison.take(note(false), null);

    assertThat(comparison.unaffected).isEqualTo(Cells.ALL);
  }

  @Test
  void aWriteThatOnlyWaitedForItsRowMayNot() {
    comparison.take(null, INSERT);
    comparison.take(note(true), null);

    assertThat(~comparison.unaffected).isEqualTo(Cells.EXISTENCE);
  }

  @Test
  void aWriteThatStandsInBothHistoriesMayNotChange() {
    comparison.take(INSERT, INSERT);
    comparison.take(note(false), note(false));

    assertThat(comparison.unaffected).isEqualTo(Cells.ALL);
  }
}
