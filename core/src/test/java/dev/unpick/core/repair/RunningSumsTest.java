package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

final class RunningSumsTest {
  private final Cell stock = new Cell(new RowRef(0, "tea"), 1);

  @Test
  void itStaysSmallAndKeepsTheLatestAndSomeOfEveryStretch() {
    var sums = new RunningSums(1000);
    for (int clock = 1; clock <= 10_000; clock++) {
      sums.put(stock, Position.live(clock, 1), 3L * clock);
      assertThat(sums.floor(stock, Position.END).getValue()).isEqualTo(3L * clock);
    }

    var kept = new HashSet<Position>();
    for (int clock = 1; clock <= 10_000; clock++) {
      var floor = sums.floor(stock, Position.live(clock, 1));
      assertThat(floor.getValue()).isEqualTo(3 * floor.getKey().clock());
      assertThat(clock - floor.getKey().clock()).isBetween(0L, 2048L);
      kept.add(floor.getKey());
    }
    assertThat(kept).hasSizeLessThanOrEqualTo(2002);
  }
}
