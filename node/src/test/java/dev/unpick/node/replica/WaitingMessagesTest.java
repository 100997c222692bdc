package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What waits for leaders' threads is bounded for the node. */
final class WaitingMessagesTest {
  private static final int LEADERS = 17;
  private static final long DEFAULT_HEAP = 512 << 20;

  private final Inbox.Rooms rooms = Inbox.Rooms.ofHeap(DEFAULT_HEAP);

  @Test
  void theMessagesThatWaitForAllOfANodesLeadersFitIntoAQuarterOfItsHeap() {
    byte[] message = new byte[1 << 20];
    List<Inbox> inboxes = Stream.generate(() -> new Inbox(rooms, () -> {})).limit(LEADERS).toList();
    for (Inbox inbox : inboxes) {
      inbox.open();
      IntStream.range(0, 100).forEach(_ -> inbox.offer(message));
    }

    long held =
        inboxes.stream()
            .flatMap(
                inbox -> Stream.generate(() -> inbox.pollMessage() != null).takeWhile(more -> more))
            .mapToLong(_ -> message.length)
            .sum();

    assertThat(held).isPositive();
    assertThat(held).isLessThan(DEFAULT_HEAP / 4);
  }

  @Test
  void aFloodedLeaderShutsNoOtherOut_andGivesItsRoomBackWhenItStepsDown() {
    var flooded = new Inbox(rooms, () -> {});
    var other = new Inbox(rooms, () -> {});
    flooded.open();
    other.open();
    IntStream.range(0, 100).forEach(_ -> flooded.offer(new byte[1 << 20]));

    assertThat(takenOf(other, 10)).isEqualTo(1);
    flooded.close();
    assertThat(takenOf(other, 10)).isEqualTo(10);
  }

  private static long takenOf(Inbox inbox, int megabytes) {
    IntStream.range(0, megabytes).forEach(_ -> inbox.offer(new byte[1 << 20]));
    return Stream.generate(() -> inbox.pollMessage() != null).takeWhile(more -> more).count();
  }
}
