package dev.unpick.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VisitTest {
  @Test
  void aQueuedVisitKeepsOnlyASmallAction() {
    assertThat(Visit.of(null, thatRead(100)).recorded()).isNotNull();
    assertThat(Visit.of(null, thatRead(100_000)).recorded()).isNull();
  }

  private static Action thatRead(int chars) {
    var values = Cells.of(Value.Flag.TRUE, new Value.Text("x".repeat(chars)));
    var read = new Reads.Local(new RowRef(0, "page"), Cells.bit(1), values);
    var reads = new Reads(List.of(read), List.of(), List.of(), List.of());
    return new Action(
        Position.live(20, 1),
        20,
        new Origin.Request("ann", List.of(), "", 0),
        "page",
        Action.EDIT,
        1,
        Run.refused(Run.Status.DONE, "{}", "", reads));
  }
}
