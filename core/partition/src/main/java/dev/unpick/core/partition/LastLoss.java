package dev.unpick.core.partition;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.RedoneLosses;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** What a partition has last lost of its history, and whether a person has dealt with that. */
public final class LastLoss {
  private static final long KEY_LIFETIME_MICROS =
      TimeUnit.MICROSECONDS.convert(Limits.IDEMPOTENCY_LIFETIME);

  /** A key that is dated later than this from now has come from a clock that proves nothing. */
  private static final long CLOCKS_APART_MICROS = 2_000_000;

  /** When it was found, or 0. Each loss has a later time than the one before. */
  private final Register<Long> foundAt;

  /** That of the last loss whose question is closed. */
  private final Register<Long> closed;

  /** It covers all the losses since that one. */
  private final Register<HistoryLost> lost;

  /** What was left then. It soon obeys the coordinator again, which may lose the redo in turn. */
  private final Register<Directive.Standing> left;

  /** The clock value of the last action that may have run before, in what is lost. */
  private final Register<Long> lastRerun;

  /**
   * By peer, the last clock value at which it may have shown this partition a write that it lost.
   */
  private final Register<Map<Integer, Long>> ofPeers;

  /** Up to this clock value an earlier release ran, which noted none of those. */
  private final long unnotedThrough;

  /** The same, for jobs. */
  private final Map<Integer, Long> sharedOfPeers;

  private final Register<RedoneLosses> redone;

  /** Whether the coordinator has spoken to this leader since the last loss. */
  private boolean directed;

  public LastLoss(Staging staging, long clock) {
    redone =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.REDONE_LOSSES,
            Codec.json(RedoneLosses.class),
            RedoneLosses.NONE);
    ofPeers =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.PEER_LOSSES,
            new Codec<>(
                (out, all) -> out.map(all, Encoder::count, Encoder::number),
                in -> in.map(Decoder::count, Decoder::number)),
            Map.of());
    sharedOfPeers = new ConcurrentSkipListMap<>(ofPeers.get());
    var unnoted =
        staging.register(Spaces.PACKETS, Tables.Packets.PEER_LOSSES_SINCE, Codec.NUMBER, 0L);
    if (unnoted.get() == 0) {
      unnoted.setLazily(Math.max(1, clock));
    }
    unnotedThrough = unnoted.get();
    foundAt = staging.register(Spaces.PACKETS, Tables.Packets.LOSS_FOUND_AT, Codec.NUMBER, 0L);
    closed = staging.register(Spaces.PACKETS, Tables.Packets.LOSS_CLOSED, Codec.NUMBER, 0L);
    lost =
        staging.register(Spaces.PACKETS, Tables.Packets.LOSS, HistoryLost.CODEC, HistoryLost.NONE);
    left =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.LOSS_STANDING,
            ControlCodec.STANDING,
            Directive.Standing.NONE);
    lastRerun = staging.register(Spaces.PACKETS, Tables.Packets.LAST_RERUN, Codec.NUMBER, 0L);
  }

  public void add(HistoryLost found, Directive.Standing standing, long now) {
    if (!isOpen() || standing.lastDone() < left.get().lastDone()) {
      left.set(standing);
    }
    lost.set(isOpen() ? found.plus(lost.get()) : found);
    foundAt.set(Math.max(foundAt.get() + 1, now));
    directed = false;
  }

  /** Whether a revocation that this partition has confirmed may be among what is lost. */
  public boolean awaitsBlocks() {
    return !directed && isOpen();
  }

  public void peerLostActions(int peer, long throughClock) {
    sharedOfPeers.merge(peer, throughClock, Math::max);
    ofPeers.set(sharedOfPeers);
  }

  /** Whether a peer's action may be older than a lost one whose call has run here. */
  public boolean precedesLossOf(int peer, Position action) {
    return !sharedOfPeers.isEmpty() && action.clock() <= sharedOfPeers.getOrDefault(peer, 0L);
  }

  /** Whether this partition may have seen a write that is in a peer's loss. Any thread may ask. */
  public boolean mayHaveSeen(int peer, HistoryLost loss) {
    return Math.max(unnotedThrough, sharedOfPeers.getOrDefault(peer, 0L)) > loss.afterClock();
  }

  public void redoing(long repair, Map<Integer, HistoryLost> losses, long horizon) {
    redone.set(redone.get().with(repair, losses, horizon));
  }

  public RedoneLosses redone() {
    return redone.get();
  }

  void ranAgain(long clock) {
    lastRerun.set(clock);
  }

  public long foundAt() {
    return foundAt.get();
  }

  public HistoryLost get() {
    return lost.get();
  }

  public Directive.Standing left() {
    return left.get();
  }

  /** Takes the coordinator's word, unless that has yet to hear of this loss. */
  public void follow(Lineage.Mandate mandate) {
    directed = true;
    if (mandate.lossFoundAt() == foundAt.get() && mandate.lossIsOpen() != isOpen()) {
      closed.set(mandate.lossIsOpen() ? 0 : foundAt.get());
    }
  }

  public boolean isOpen() {
    return closed.get() < foundAt.get();
  }

  /** What all its losses may have changed. Closing their questions proves nothing about that. */
  public Outbox.LostTime time() {
    if (foundAt.get() == 0) {
      return Outbox.LostTime.NONE;
    }
    long through = Math.max(lost.get().untilClock(), foundAt.get());
    return new Outbox.LostTime(through, Math.max(through, lastRerun.get()));
  }

  /**
   * Whether a client's request may be the repeat of one that ran in what is lost. Closing the
   * question proves nothing about that.
   */
  public boolean mayHaveUsed(String idempotencyKey, long now) {
    if (idempotencyKey.isEmpty()
        || foundAt.get() == 0
        || now - foundAt.get() > KEY_LIFETIME_MICROS) {
      return false;
    }
    long made = DatedKeys.microsOf(idempotencyKey);
    return made <= foundAt.get() || made > now + CLOCKS_APART_MICROS;
  }
}
