package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.RowRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LookUpQueueTest {
  private static final long MILLI = 1_000_000;

  private final List<byte[]> dropped = new ArrayList<>();
  private final LookUpQueue queue = new LookUpQueue(dropped::add);

  @Test
  void atThreeTimesWhatItCanServeEveryAnswerIsInTime() {
    for (long now = 0; now < 60_000 * MILLI; now += MILLI) {
      for (int sent = 0; sent < 3; sent++) {
        queue.add(ByteBuffer.allocate(Long.BYTES).putLong(now).array(), now);
      }
      long sentAt = ByteBuffer.wrap(queue.poll(now)).getLong();
      assertThat(now - sentAt).isLessThanOrEqualTo(LookUpQueue.LATE_NANOS);
    }
    assertThat(dropped).hasSizeGreaterThan(2 * 57_000);
  }

  @Test
  void aLongTurnLosesNone() {
    queue.add(new byte[1], 0);
    queue.add(new byte[2], MILLI);

    assertThat(queue.poll(LookUpQueue.DEAD_NANOS)).hasSize(2);
    assertThat(queue.poll(LookUpQueue.DEAD_NANOS)).hasSize(1);
  }

  @Test
  void onlyFetchesComeHere() {
    var row = new RowRef(0, "tea");

    assertThat(isLookUp(new Frame.Fetch(1, row, 0, 0, 0, 1))).isTrue();
    assertThat(isLookUp(new Frame.Hint(1, new byte[1]))).isFalse();
    assertThat(Envelope.isLookUp(new byte[0])).isFalse();
  }

  private static boolean isLookUp(Frame frame) {
    return Envelope.isLookUp(Envelope.CODEC.encode(new Envelope(300, List.of(frame))));
  }
}
