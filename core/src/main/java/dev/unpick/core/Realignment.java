package dev.unpick.core;

import dev.unpick.core.link.Alibi;
import dev.unpick.core.link.Alignment;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Relay;
import dev.unpick.core.link.Witness;
import dev.unpick.core.live.CallRecovery;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Catalog;
import dev.unpick.model.RowRef;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What a partition does in case it or a peer has gone back in time. */
final class Realignment {
  private final Parts parts;
  private final Witness witness;
  private final Alibi alibi;
  private final Alignment calls;
  private final Alignment outbox;
  private final Relay relay;

  Realignment(
      Parts parts,
      CallRecovery recovery,
      Links<?> outboxLinks,
      Supplier<List<Links<?>>> epochLinks,
      long now) {
    this.parts = parts;
    witness = new Witness(parts.staging(), parts.post());
    calls =
        align(
            'A',
            parts.calls(),
            others(1, parts.catalog().partitionCount()),
            (peer, _, lostAfter) -> recovery.begin(peer, lostAfter));
    long confirmed = calls.confirmed(parts.clock().beforeLease());
    alibi = new Alibi(parts.staging(), parts.post(), parts.clock(), confirmed, parts.term(), now);
    // The outbox's messages are about a repair's changes, and were lost together with those.
    outbox =
        align(
            'O',
            outboxLinks,
            others(parts.service().firstPartition(), parts.service().partitions()),
            (peer, packets, _) -> outboxLinks.passOver(peer, packets));
    relay =
        new Relay(
            parts.id(),
            parts.staging(),
            parts.post(),
            witness,
            alibi,
            parts.calls(),
            calls,
            epochLinks);
  }

  private Alignment align(char tag, Links<?> links, List<Integer> peers, Alignment.Losses losses) {
    return new Alignment(
        parts.staging(), tag, links, parts.post(), peers, parts.clock().beforeLease(), losses);
  }

  Alibi alibi() {
    return alibi;
  }

  /** Returns whether it has shown that this partition has lost some of its history. */
  boolean receive(int from, Frame.Challenge challenge, long now) {
    boolean lost = alibi.answer(from, challenge, now);
    if (lost && from != Catalog.COORDINATOR) {
      // Its look-ups may have registered it as a reader in what is lost.
      parts.readers().addToTable(RowRef.ANSWERS, from);
      IntStream.range(0, parts.schema().tableCount())
          .forEach(table -> parts.readers().addToTable(table, from));
    }
    return lost;
  }

  Witness witness() {
    return witness;
  }

  Relay relay() {
    return relay;
  }

  /** The peers that may yet say that this partition has lost repair messages. */
  Set<Integer> silentPeers() {
    return calls.silent();
  }

  private List<Integer> others(int first, int count) {
    return IntStream.range(first, first + count).filter(id -> id != parts.id()).boxed().toList();
  }

  void receive(int from, Frame.Align frame, long now) {
    if (frame.question() != 0) {
      parts.coverage().forget(from);
      witness.challenge(from);
    }
    (frame.epoch() == Outbox.LINK ? outbox : calls).receive(from, frame, now);
  }

  void flush(long now) {
    calls.flush(now);
    outbox.flush(now);
  }

  /** Call it last before a seal. */
  void stampMessages() {
    parts
        .post()
        .precede(
            frame -> frame instanceof Frame.Fetched || isOfRepair(frame),
            () -> new Frame.Stamped(alibi.stamp()));
  }

  static boolean isOfRepair(Frame frame) {
    long epoch =
        switch (frame) {
          case Frame.Packet packet -> packet.epoch();
          case Frame.Ack ack -> ack.epoch();
          default -> 0;
        };
    return epoch != 0 && epoch != Outbox.LINK;
  }
}
