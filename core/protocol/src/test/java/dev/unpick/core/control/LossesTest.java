package dev.unpick.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LossesTest {
  @Test
  void theyAreReadExactly_andOnlyOnceForAllLeaders() {
    var losses =
        Map.of(2, new HistoryLost(900, 1000, false, true), 7, new HistoryLost(0, 990, true, false));
    String stored = Json.write(new Losses(losses));

    Losses read = Json.read(stored, Losses.class);

    assertThat(read.byPartition()).isEqualTo(losses);
    assertThat(Json.read(stored, Losses.class)).isSameAs(read);
  }

  @Test
  void aBriefOfFormat3HasOnlyTheirBeginnings() {
    assertThat(Json.read("{\"2\":900,\"7\":0}", Losses.class).byPartition())
        .isEqualTo(Map.of(2, HistoryLost.after(900), 7, HistoryLost.after(0)));
  }
}
