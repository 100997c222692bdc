package dev.unpick.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.codec.Encoder;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LossesTest {
  @Test
  void theyAreReadExactly_andOnlyOnceForAllLeaders() {
    var losses =
        Map.of(
            2,
            new HistoryLost(900, 1000, false, true, 70),
            7,
            new HistoryLost(0, 990, true, false));
    String stored = Json.write(new Losses(losses));

    Losses read = Json.read(stored, Losses.class);

    assertThat(read.byPartition()).isEqualTo(losses);
    assertThat(Json.read(stored, Losses.class)).isSameAs(read);
  }

  @Test
  void aMarginHidesNoLostWriteOfAnotherLoss() {
    HistoryLost early = new HistoryLost(900, 1000, false, false).since(800);
    HistoryLost both = early.plus(new HistoryLost(850, 860, false, false));

    assertThat(early.mayHaveShown(900)).isFalse();
    assertThat(early.mayHaveShown(901)).isTrue();
    assertThat(both).isEqualTo(new HistoryLost(800, 1000, false, false, 50));
    assertThat(Json.read(Json.write(both), HistoryLost.class)).isEqualTo(both);
  }

  @Test
  void oneOfAnEarlierReleaseHasNoMargin() {
    var lost = new HistoryLost(900, 1000, false, true);
    byte[] stored = new Encoder().number(900).number(1000).flag(false).flag(true).toBytes();
    String json =
        "{\"afterClock\":900,\"untilClock\":1000,\"startedEmpty\":false,\"predatesCopies\":true}";

    assertThat(HistoryLost.CODEC.decode(stored)).isEqualTo(lost);
    assertThat(Json.read(json, HistoryLost.class)).isEqualTo(lost);
  }

  @Test
  void aBriefOfFormat3HasOnlyTheirBeginnings() {
    assertThat(Json.read("{\"2\":900,\"7\":0}", Losses.class).byPartition())
        .isEqualTo(Map.of(2, HistoryLost.after(900), 7, HistoryLost.after(0)));
  }
}
