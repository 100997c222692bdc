package dev.unpick.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class EarlierLossesTest {
  /** As release 0.4.0 encodes it. */
  private static final String BRIEF =
      """
      {"repair":3,"from":0,"rulings":1,"principals":[],"inForce":[],"changed":[],"verdicts":[],\
      "patches":[],"takenBack":[],"shaken":[],"redo":{"fromEpoch":2,"repairs":[{"repair":3,\
      "patches":[],"asked":[]}],"givenBy":3,"reinstates":false,"mayHaveLeft":false,\
      "lostAfter":{"1":1799396160000000,"2":0}},"probe":{"redo":2,"lastClock":5}}
      """;

  @Test
  void anOpenRedoKeepsItsLosses_andClockZeroMeansStartedEmpty() {
    Directive.Redo redo = Objects.requireNonNull(Json.read(BRIEF, Directive.Brief.class).redo());
    long clock = 1799396160000000L;

    assertThat(Objects.requireNonNull(redo.lostAfter()).byPartition())
        .isEqualTo(
            Map.of(
                1,
                new HistoryLost(clock, clock, false, false),
                2,
                new HistoryLost(0, 0, true, false)));
    assertThat(Json.read(Json.write(redo), Directive.Redo.class)).isEqualTo(redo);
    assertThat(HistoryLost.after(clock).spans(clock + 1)).as("with no end").isTrue();
  }
}
