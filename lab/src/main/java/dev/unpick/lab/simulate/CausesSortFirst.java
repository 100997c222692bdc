package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.store.Batch;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a partition has acknowledged a repair message, its live actions sort after that message.
 * Otherwise one could change what a draft has read. That takes too rare a race to wait for, so this
 * checks the rule itself.
 */
final class CausesSortFirst implements Checker {
  private record Packet(int from, int to, long epoch, long number) {}

  private final Map<Packet, Long> clocks = new HashMap<>();
  private final Map<Integer, Long> acknowledged = new HashMap<>();

  @Override
  public void sent(int from, int to, Envelope envelope) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Packet packet
          && packet.epoch() != 0
          && packet.epoch() != Outbox.LINK
          && !ReviewScope.isLink(packet.epoch())) {
        // A repair message begins with its position.
        long clock = new Decoder(packet.messages()).position().clock();
        clocks.put(new Packet(from, to, packet.epoch(), packet.number()), clock);
      } else if (frame instanceof Frame.Ack ack) {
        long clock = clocks.getOrDefault(new Packet(to, from, ack.epoch(), ack.number()), 0L);
        acknowledged.merge(from, clock, Math::max);
      }
    }
  }

  @Override
  public void committed(int partition, Batch batch) {
    long floor = acknowledged.getOrDefault(partition, 0L);
    for (Batch.Append action : batch.records()) {
      require(
          action.clock() > floor,
          () ->
              "Partition %d ran an action at %d after taking a message for %d"
                  .formatted(partition, action.clock(), floor));
    }
  }
}
