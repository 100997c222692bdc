package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WideActionsTest {
  private static final int ACTIONS = 50;
  private static final int SHARE_BYTES = 1 << 20;

  private int reads;

  @ParameterizedTest
  @CsvSource({"1, 0, 200000, 0", "100, 200000, 0, 4", "100, 0, 0, 50"})
  void onlyActionsWithManyRowsAreKept_asFarAsTheShareGoes(
      int rows, int inputChars, int answerChars, int kept) {
    List<Write> writes =
        IntStream.range(0, rows)
            .mapToObj(
                it -> new Write(new RowRef(0, "k" + it), 0, 0, Cells.EMPTY, Cells.EMPTY, false))
            .toList();
    Run run =
        Run.refused(Run.Status.DONE, "i".repeat(inputChars), "a".repeat(answerChars), Reads.NONE)
            .withWrites(writes);
    var actions = new WideActions(position -> read(position, run), SHARE_BYTES);
    IntStream.rangeClosed(1, ACTIONS).forEach(clock -> actions.apply(Position.live(clock, 1)));

    for (int clock = ACTIONS; clock >= 1; clock--) {
      var _ = actions.apply(Position.live(clock, 1));
    }

    assertThat(2 * ACTIONS - reads).isEqualTo(kept);
  }

  private Revised read(Position position, Run run) {
    reads++;
    var origin = new Origin.Request("ann", List.of(), "", 0);
    return Revised.never(new Action(position, position.clock(), origin, "k", "sell", 1, run));
  }
}
