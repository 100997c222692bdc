package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PositionQueueTest {
  private record Item(Position position, int number) {}

  @Test
  void behavesLikeAStablySortedList() {
    var random = new Random(1);
    var queue = new PositionQueue<Item>();
    var expected = new ArrayList<Item>();
    for (int step = 0; step < 20_000; step++) {
      // One position is so common that its values fill several runs.
      Position at = Position.live(random.nextInt(4) == 0 ? 50 : random.nextInt(100), 1);
      Position position = random.nextInt(8) == 0 ? at.successor() : at;
      if (expected.isEmpty() || random.nextInt(10) < (step < 10_000 ? 6 : 4)) {
        var item = new Item(position, step);
        queue.add(position, item);
        expected.add(item);
        expected.sort(Comparator.comparing(Item::position));
      } else if (random.nextInt(8) == 0) {
        assertThat(queue.removeFirst()).isEqualTo(expected.removeFirst());
      } else {
        Item gone = expected.remove(random.nextInt(expected.size()));
        queue.remove(gone.position(), gone);
      }
      int count = random.nextInt(expected.size() + 1);
      assertThat(queue.nth(count))
          .isEqualTo(count == expected.size() ? Position.END : expected.get(count).position());
      assertThat(queue.at(position))
          .isEqualTo(expected.stream().filter(item -> item.position().equals(position)).toList());
      assertThat(queue.hasAnyBefore(position))
          .isEqualTo(!expected.isEmpty() && expected.getFirst().position().isBefore(position));
    }
  }
}
