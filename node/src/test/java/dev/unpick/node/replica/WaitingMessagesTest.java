package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What waits between nodes and for leaders' threads is bounded for each queue, and not for the
 * node.
 */
final class WaitingMessagesTest {
  private static final int LEADERS = 17;
  private static final long DEFAULT_HEAP = 512 << 20;

  @Test
  void theMessagesThatWaitForAllOfANodesLeadersFitIntoAQuarterOfItsHeap() {
    byte[] message = new byte[1 << 20];
    List<Inbox> inboxes = Stream.generate(() -> new Inbox(() -> {})).limit(LEADERS).toList();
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
    KnownBug.stillBreaks(() -> assertThat(held).isLessThan(DEFAULT_HEAP / 4));
  }
}
