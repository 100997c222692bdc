package dev.unpick.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LinksTest {
  private final Links<Long> links =
      new Links<>(
          new Staging(new MemoryStore(), 1, 4), Spaces.PACKETS, 0, new Outputs(1), Codec.NUMBER);

  private List<Long> arrive(long... numbers) {
    for (long number : numbers) {
      links.receive(2, new Frame.Packet(0, number, Codec.NUMBER.encode(number)));
    }
    var taken = new ArrayList<Long>();
    while (links.hasArrivals()) {
      links.take((message, _) -> taken.add(message));
    }
    return taken;
  }

  @Test
  void packetsThatOvertakeAnotherAreTakenOnceAndInOrder_withoutAResend() {
    assertThat(arrive(3, 2, 3, 5)).isEmpty();
    assertThat(arrive(1)).containsExactly(1L, 2L, 3L);
    assertThat(arrive(2, 4, 1)).containsExactly(4L, 5L);
  }

  @Test
  void aReplacedLeaderLeavesAPacketThatItsSuccessorHasTaken() {
    links.send(1, 7L);
    links.flush(0);
    links.acknowledged(1, 1, 0);

    links.loopBack(1, 0);

    assertThat(links.hasArrivals()).isFalse();
  }
}
