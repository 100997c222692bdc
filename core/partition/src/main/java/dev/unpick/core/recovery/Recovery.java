package dev.unpick.core.recovery;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.link.RelayMessage;
import dev.unpick.core.loss.HistoryCheck;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.loss.LeaderTerms;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.CorrectedCalls;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a partition does about lost history. Its host tells it of a resume, or the {@link
 * HistoryCheck} of a peer that has heard too much. Either becomes a {@link HistoryLost}, which goes
 * to the coordinator with each report.
 */
public final class Recovery implements HistoryCheck.Listener {
  /** A lost history has gone on after its last stamp for less than a report's pause. */
  private static final long UNSTAMPED_MICROS = 1_000_000;

  private final Parts parts;
  private final Repairs repairs;
  private final ObjLongConsumer<HistoryLost> doubtUnfinished;
  private final ObjLongConsumer<Action> mayHaveRun;
  private final LeaderTerms tenures;
  private final HistoryCheck check;
  private final IdleLinkProbe idleLinkProbe;
  private final CallRecovery lostCalls;
  private final Alignment calls;
  private final Alignment outbox;
  private final Relay relay;
  private final RedoWindow window;
  private final LateCalls lateCalls;
  private final Register<Long> lineage;

  private long horizon;

  /** The same in all histories of this partition, or 0 if it is unknown. */
  private long birthMicros;

  /**
   * @param doubtUnfinished takes each loss, however it was noticed, and the time
   * @param mayHaveRun takes each action whose request may also have run in what is lost
   */
  public Recovery(
      Parts parts,
      CallRecovery lostCalls,
      Links<?> outboxLinks,
      Supplier<List<Links<?>>> reviewLinks,
      Repairs repairs,
      ObjLongConsumer<HistoryLost> doubtUnfinished,
      ObjLongConsumer<Action> mayHaveRun,
      long now) {
    this.mayHaveRun = mayHaveRun;
    this.doubtUnfinished = doubtUnfinished;
    this.parts = parts;
    this.lostCalls = lostCalls;
    this.repairs = repairs;
    horizon = repairs.standing().horizon();
    Staging staging = parts.staging();
    Outputs post = parts.post();
    long kept = beforeAnyLoss(parts);
    var issued =
        new LeaderTerms.Issued(0, 0, kept, Math.min(kept, parts.clock().beforeOtherLeaders()));
    tenures = new LeaderTerms(staging, Spaces.PACKETS, parts.term(), issued, now);
    parts.tail().takeOver(kept);
    if (termsComeRound(staging)) {
      beginLineage();
    }
    parts.coverage().heard(parts.id(), tenures.own(), List.of());
    check = new HistoryCheck(staging, post, tenures, parts.clock()::read, this);
    idleLinkProbe =
        new IdleLinkProbe(staging, post, check, parts.id(), parts.catalog().partitionCount(), now);
    calls =
        new Alignment(
            staging,
            Tables.Packets.CALLS_ALIGNMENT,
            parts.calls(),
            post,
            check::lossSeenBy,
            lostCalls::begin);
    // The outbox's messages are about a repair's changes, and were lost together with those.
    Alignment.Losses passOver = (peer, theirs) -> outboxLinks.passOver(peer, theirs.acknowledged());
    outbox =
        new Alignment(
            staging,
            Tables.Packets.OUTBOX_ALIGNMENT,
            outboxLinks,
            post,
            check::lossSeenBy,
            passOver);
    relay =
        new Relay(
            parts.id(),
            post,
            check,
            tenures.own(),
            parts.calls(),
            repairs::links,
            () -> Stream.concat(Stream.of(outboxLinks), reviewLinks.get().stream()).toList());
    window = new RedoWindow(parts.history().revisions(), parts.listings());
    lateCalls = new LateCalls(staging, parts.calls());
    lineage = staging.register(Spaces.PACKETS, Tables.Packets.LINEAGE, Codec.NUMBER, 0L);
    if (tenures.followsUnstamped()) {
      for (int peer = 1; peer <= parts.catalog().partitionCount(); peer++) {
        realign(peer, tenures.lostBefore(now));
      }
    }
  }

  /** Whether this leader could give an action the same clock value as one that it has replaced. */
  private static boolean termsComeRound(Staging staging) {
    long last = staging.store().lastBatch();
    return last != 0
        && Staging.termOf(last) / Clock.TERMS_APART
            != Staging.termOf(staging.openBatch()) / Clock.TERMS_APART;
  }

  /**
   * Below every action that a longer log could have. The lease alone is too early, and would make
   * readers of actions that are left await decisions.
   */
  private static long beforeAnyLoss(Parts parts) {
    long low = parts.clock().beforeLease();
    for (long high = hasActionAfter(parts, low) ? parts.clock().read() : low; low < high; ) {
      long middle = (low + high) >>> 1;
      if (hasActionAfter(parts, middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean hasActionAfter(Parts parts, long clock) {
    return !parts.staging().store().records(clock, Quota.page(1)).isEmpty();
  }

  /** See {@link dev.unpick.core.Machine#resumed}. */
  public void resumed(long resume, long partedMicros, LastRestore lastRestore, long now) {
    long restore = lastRestore.lineage();
    boolean isRestored = restore > lineage.get();
    boolean isResumed = resume > lineage.get();
    birthMicros =
        lastRestore.birthMicros() != 0
            ? lastRestore.birthMicros()
            : CommitTime.of(parts.staging().store()).origin();
    if (!isResumed && !isRestored) {
      return;
    }
    lineage.set(Math.max(resume, restore));
    // A restore also founds groups. If one that is empty has lost anything, a peer says so.
    if (!isResumed && tenures.lostBefore(now).startedEmpty()) {
      beginLineage();
      return;
    }
    // A clock that was a little ahead has only counted, from where this one would go on.
    parts.clock().skipPast(now + UNSTAMPED_MICROS);
    HistoryLost lost = isResumed ? tenures.lostInResume(now) : tenures.lostBefore(now);
    if (partedMicros != 0) {
      // The last action that both have may have expired, or there may be none.
      lost = lost.plus(HistoryLost.after(Math.max(partedMicros, Math.max(horizon, birthMicros))));
    }
    raise(lost, now);
    if (isResumed) {
      doubtTail(parts.staging().store().lastBatch(), now);
    }
    // If all have gone back to one time, no peer has heard more.
    if (isResumed || lastRestore.wasUneven()) {
      idleLinkProbe.pingEverybody();
    }
  }

  /** This partition has yet to serve, and may have run in the time that a restore has lost. */
  public void foundedAfter(Lineage.Restore restore, LastRestore lastRestore, long now) {
    long since = Math.max(1, Math.min(lastRestore.adopt(restore), now - 1));
    birthMicros = lastRestore.birthMicros();
    lineage.set(Math.max(lineage.get(), lastRestore.lineage()));
    parts.clock().skipPast(now + UNSTAMPED_MICROS);
    raise(HistoryLost.after(since), now);
  }

  @Override
  public void lost(int witness, Stamp heard, long now) {
    HistoryLost found = tenures.lostWith(heard);
    if (parts.loss().foundAt() == 0 || !parts.loss().get().covers(found)) {
      // The wall clock may have yet to reach the lost positions, which must not be used again.
      parts.clock().advance(heard.mark() + UNSTAMPED_MICROS);
      raise(found, now);
      idleLinkProbe.pingEverybody();
    }
    doubtTail(tenures.lastStrayBatch(heard), now);
    if (witness != Catalog.COORDINATOR) {
      // Its look-ups may have registered it as a reader in what is lost.
      parts.readers().addToTable(RowRef.ANSWERS, witness);
      IntStream.range(0, parts.schema().tableCount())
          .forEach(table -> parts.readers().addToTable(table, witness));
      realign(witness, found);
    }
  }

  /** A client that a replaced leader did not answer has repeated its request at the next. */
  private void doubtTail(long lastBatch, long now) {
    parts.tail().doubt(lastBatch, action -> mayHaveRun.accept(action, now));
  }

  private void raise(HistoryLost found, long now) {
    long until = parts.clock().advance(now);
    parts.clock().advance(until + 1); // So that no later stamp passes for a part of this loss.
    beginLineage();
    parts.loss().add(found.until(until), repairs.standing(), now);
    // A clock that is ahead only counts, so the lost time may look shorter than it was.
    parts.serials().skipLost(until - found.afterClock() + Clock.LEASE_MICROS);
    // What is lost may have skipped numbers itself, for a loss that this history never had.
    if (birthMicros != 0) {
      parts.serials().skipAllHistories(parts.clock().read() - birthMicros);
    }
    // A fetch waits for no commit, and would spread the new clock of a leader that was replaced.
    long batch = parts.staging().openBatch();
    parts.post().dropHintsWhile(() -> parts.staging().committedBatch() < batch);
    repairs.wentBack();
    doubtUnfinished.accept(found, now);
  }

  private void beginLineage() {
    parts.history().beginLineage(parts.clock().read(), tenures.own());
  }

  private void realign(int peer, HistoryLost loss) {
    if (peer != parts.id()) {
      calls.begin(peer, loss);
      if (parts.catalog().ofPartition(peer).name().equals(parts.service().name())) {
        outbox.begin(peer, loss);
      }
    }
  }

  @Override
  public void peerLostActions(int peer, long throughClock) {
    parts.loss().peerLostActions(peer, throughClock);
  }

  @Override
  public void leaderChanged(int peer, Envelope.Stamps stamps, boolean whole) {
    parts.coverage().heard(peer, stamps.own().tenure(), stamps.earlier());
    if (!whole) {
      parts.coverage().forget(peer);
    }
  }

  /** See {@link HistoryCheck#admit}. */
  public boolean admit(Envelope envelope, long now) {
    boolean admitted = check.admit(envelope, now);
    if (admitted && envelope.stamps() != null) {
      parts
          .coverage()
          .heard(envelope.from(), envelope.stamps().own().tenure(), envelope.stamps().earlier());
    }
    return admitted;
  }

  public void receive(int from, Frame.Align frame, long now) {
    (frame.epoch() == Outbox.LINK ? outbox : calls).receive(from, frame, now);
  }

  /** Returns the contents of a parcel that may be taken. */
  public Optional<Envelope> receive(RelayMessage message, long now) {
    return message instanceof RelayMessage.Carried it
            && it.peer() > parts.catalog().partitionCount()
        ? Optional.empty()
        : relay.receive(message, now);
  }

  /**
   * The oldest action that a redo may soon need, or {@link Position#END}. Nothing may expire until
   * the calls of a lost history have been compared with the peers'.
   */
  public Position pin(long now) {
    if (idleLinkProbe.isAsking() || !calls.unconfirmed().isEmpty() || lostCalls.isUnderway()) {
      return Position.START;
    }
    Directive.Standing standing = repairs.standing();
    return Position.min(
        window.pin(standing.lastDone(), now), lateCalls.pin(standing.horizon(), now));
  }

  /** Tells this leader from all others. */
  public long tenure() {
    return tenures.own();
  }

  /** Those of some peers that may yet say that this partition has lost repair messages. */
  public Set<Integer> unconfirmed(Collection<Integer> peers, long now) {
    return peers.stream()
        .filter(peer -> idleLinkProbe.awaits(peer, now))
        .collect(Collectors.toSet());
  }

  /** Call it before the links are flushed. */
  public void flush(long now) {
    if (horizon != repairs.standing().horizon()) {
      horizon = repairs.standing().horizon();
      CorrectedCalls.expireBefore(parts.staging(), horizon);
    }
    calls.flush(now);
    outbox.flush(now);
    idleLinkProbe.flush(now);
    relay.reportBacklogs(now);
  }

  /** Call it last before a seal. */
  public void stampMessages() {
    // A replay's new call names the packet of calls that it must follow. Its link repeats it.
    for (int peer : calls.unconfirmed()) {
      parts
          .post()
          .drop(
              peer,
              frame ->
                  frame instanceof Frame.Packet it && it.epoch() != 0 && it.epoch() != Outbox.LINK);
    }
    relay.flush(calls.unconfirmed());
    check.stampMessages();
  }
}
