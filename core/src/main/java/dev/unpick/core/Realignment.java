package dev.unpick.core;

import dev.unpick.core.link.Alignment;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.live.CallRecovery;
import dev.unpick.core.live.SentCalls;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A partition's {@link Alignment}s with its peers: for calls, and for its outbox's messages. */
final class Realignment {
  private final Parts parts;
  private final Alignment<Delivery> calls;
  private final Alignment<?> outbox;

  Realignment(Parts parts, SentCalls sent, CallRecovery recovery, Links<?> outboxLinks) {
    this.parts = parts;
    var lostCalls =
        new Alignment.Losses<Delivery>() {
          @Override
          public Delivery sentAndForgot(long clock) {
            return sent.lossAfter(clock);
          }

          @Override
          public void tookAndForgot(int peer, long packets) {
            recovery.fetchFrom(peer);
          }
        };
    calls = align('A', parts.calls(), others(1, parts.catalog().partitionCount()), lostCalls);
    outbox = alignOutbox(outboxLinks);
  }

  /** Its messages are about a repair's changes, and were lost together with those. */
  private <M> Alignment<M> alignOutbox(Links<M> links) {
    var losses =
        new Alignment.Losses<M>() {
          @Override
          public @Nullable M sentAndForgot(long clock) {
            return null;
          }

          @Override
          public void tookAndForgot(int peer, long packets) {
            links.passOver(peer, packets);
          }
        };
    return align(
        'O', links, others(parts.service().firstPartition(), parts.service().partitions()), losses);
  }

  private <M> Alignment<M> align(
      char tag, Links<M> links, List<Integer> peers, Alignment.Losses<M> losses) {
    return new Alignment<>(
        parts.staging(), tag, links, parts.post(), peers, parts.clock().read(), losses);
  }

  private List<Integer> others(int first, int count) {
    return IntStream.range(first, first + count).filter(id -> id != parts.id()).boxed().toList();
  }

  void receive(int from, Frame.Align frame, long now) {
    if (frame.question() != 0) {
      parts.coverage().forget(from);
    }
    (frame.epoch() == Outbox.LINK ? outbox : calls).receive(from, frame, now);
  }

  void flush(long now) {
    calls.flush(now);
    outbox.flush(now);
  }
}
