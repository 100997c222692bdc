package dev.unpick.core.machine;

import dev.unpick.core.GossipPeers;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Lapse;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.Version;
import dev.unpick.core.dependents.PartitionReviews;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Gossip;
import dev.unpick.core.live.Reported;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.EarlierFailures;
import dev.unpick.core.partition.EarlierUndos;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.SentPostings;
import dev.unpick.core.query.Lapses;
import dev.unpick.core.recovery.Recovery;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A partition's dealings with the coordinator: it obeys directives, and sends reports. */
final class CoordinatorClient {
  /** A disk that is only getting low has repairs pause for less. */
  private static final long PAUSE_MICROS = 1_000_000;

  /** A restore does again all the repairs whose ends some partition had not stored. */
  private static final long POSTPONED_MICROS = 5_000_000;

  private static final long SPREAD_MICROS = 2_000;

  /** Reads this far below the horizon can still be cited by actions above it. */
  private static final long GRACE_MICROS = Limits.RECEIPT_LIFETIME.plusHours(1).toNanos() / 1000;

  /** Far more than the clocks of linked nodes differ, and far less than a receipt lasts. */
  private static final long LEFT_BEHIND_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Parts parts;
  private final @Nullable Reported reported;
  private final Repairs repairs;
  private final Outbox outbox;
  private final Recovery recovery;
  private final LastRestore lastRestore;
  private final EffectGate gate;
  private final Register<Version> obeyed;
  private final Register<Lineage.Stamp> stamp;
  private final RevocationLog revocations;
  private final Gossip gossip;
  private final PartitionReviews reviews;
  private final EarlierFailures earlierFailures;
  private final EarlierUndos earlierUndos;
  private final FollowUps followUps;
  private final PageKeeper pages;
  private final ReportSender sender;
  private final Register<List<Long>> withheld;
  private long reports;

  /** The last directive that this leader has followed in full. */
  private Version followed = Version.NONE;

  /** The digest of the callees that the coordinator has stored, or 0. */
  private long storedCallees;

  private Map<Long, Claimed> lastClaims = Map.of();
  private long lastMoveChanges;
  private long furthestClock;
  private long storedAt;
  private long reviewedFrom;

  /** 0 while its disks have room for repairs. */
  private long roomlessSince;

  private Lapse lapse = Lapse.NONE;

  CoordinatorClient(
      Parts parts,
      @Nullable Reported reported,
      Repairs repairs,
      Outbox outbox,
      PartitionReviews reviews,
      Recovery recovery,
      LastRestore lastRestore,
      EffectGate gate) {
    this.gate = gate;
    this.lastRestore = lastRestore;
    this.recovery = recovery;
    this.parts = parts;
    this.reported = reported;
    this.repairs = repairs;
    this.outbox = outbox;
    Staging staging = parts.staging();
    obeyed = staging.register(Spaces.META, Tables.Meta.OBEYED, ControlCodec.VERSION, Version.NONE);
    stamp =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.COORDINATOR_STAMP,
            Lineage.Stamp.CODEC,
            Lineage.Stamp.NONE);
    revocations = parts.revocations();
    gossip = new Gossip(revocations, parts.post(), parts.id(), parts.catalog().partitionCount());
    earlierFailures = new EarlierFailures(parts);
    earlierUndos = new EarlierUndos(parts, this::requestVerdict);
    this.reviews = reviews;
    followUps = new FollowUps(staging);
    pages = new PageKeeper(parts);
    sender = new ReportSender(parts.post(), repairs, gate);
    withheld = staging.register(Spaces.META, Tables.Meta.WITHHELD, Codec.NUMBERS, List.of());

    outbox.withhold(withheld.get());
    outbox.releaseCorrections(repairs.standing().released());
  }

  /**
   * Whether the coordinator knows of this partition, and has said who is revoked. Until then
   * nothing may be recorded here, since no repair would look for it. History shows it too.
   */
  boolean isEnlisted() {
    return !obeyed.get().equals(Version.NONE) || parts.history().firstClock() != Long.MAX_VALUE;
  }

  /** Whether this leader knows well enough who is revoked to take commands. */
  boolean mayServe(long now) {
    return gossip.isInformed(now)
        && isEnlisted()
        && !lastRestore.awaitsBlocks()
        && !parts.loss().awaitsBlocks();
  }

  /**
   * Others publish on what the coordinator knows of this partition's callees, up to their own
   * clocks. So code that calls more waits until it knows, and then runs only above those.
   */
  boolean mayActivate() {
    if (!parts.flows().wouldCallMore()) {
      return true;
    }
    parts.clock().advance(furthestClock);
    return areCalleesStored();
  }

  private boolean areCalleesStored() {
    return storedCallees == parts.flows().callees().digest();
  }

  boolean isBlocked(String principal) {
    return parts.refuses(principal);
  }

  void gossipWith(GossipPeers peers) {
    gossip.use(peers);
  }

  void hear(int peer, Frame.Gossip frame, long now) {
    gossip.receive(peer, frame, now);
    parts.clock().advance(revocations.lastClock());
  }

  void tick(long now) {
    gossip.tick(now);
    if (!parts.staging().postpones()) {
      storedAt = now;
    } else if (Math.abs(now - storedAt) > POSTPONED_MICROS + parts.id() * SPREAD_MICROS) {
      parts.staging().stopPostponing();
    }
    parts.timestamps().tick();
    parts.listings().forgetAnswered(reviewedFrom, withheld.get());
    new Lapses(parts).tick(lapse);
    earlierFailures.tick(repairs.standing().horizon());
    if (repairs.standing().openRepairs().isEmpty()) {
      earlierUndos.tick();
    }
  }

  /** The clock value before which history is gone. */
  long expiredBefore() {
    return Math.max(1, repairs.standing().horizon() - GRACE_MICROS);
  }

  void requestVerdict(Ruling.Verdict verdict) {
    followUps.add(verdict);
  }

  void review(ReviewMessage message, long now) {
    if (message instanceof ReviewMessage.Brief brief) {
      sender.hurry(reviews.follow(brief, lapse.before(), now));
    }
  }

  /** See {@link PageKeeper#take}. */
  boolean takePages(Envelope envelope, long now) {
    return pages.take(envelope, now);
  }

  /** The last report is outdated, or the coordinator has dropped it for its stamps. */
  void reportAgain() {
    sender.hurry(true);
  }

  /** Answers the coordinator's question about this copy of the revocation log. */
  void recall(Lineage.Recall question) {
    reportAgain();
    if (question.digest() == revocations.digest()) {
      var page =
          new Lineage.Recall(
              question.digest(), question.after(), revocations.after(question.after()));
      parts.post().send(Catalog.COORDINATOR, new Frame.Recall(Lineage.Recall.CODEC.encode(page)));
    }
  }

  void obey(Directive directive, Lineage.Mandate mandate, long now) {
    Directive.Standing standing = directive.standing();
    long lastBlockChange = revocations.lastBlockChange();
    asBystander(
        () -> {
          revocations.take(directive.revocations());
          return revocations.lastBlockChange() == lastBlockChange;
        });
    gossip.advertise();
    parts.clock().advance(revocations.lastClock());
    pages.purgeBefore(mandate.purgedPages());
    if (parts.erased().lacksSome(mandate, parts.loss().foundAt())
        || revocations.version() < standing.blockVersion()
        || !mandate.follows(stamp.get())) {
      reportAgain();
      return;
    }
    parts.erased().eras().witness(mandate);
    if (!directive.version().replaces(obeyed.get()) || directive.leader() != recovery.tenure()) {
      return;
    }

    if (mandate.restore() != null && !isEnlisted() && lastRestore.lineage() == 0) {
      recovery.foundedAfter(mandate.restore(), lastRestore, now);
      reportAgain();
      return;
    }
    directed(directive.version(), now);
    var _ = lastRestore.takeLaterOrders();
    storedCallees = directive.callees();
    furthestClock = directive.furthestClock();
    sender.keepGap(directive.reportGapMicros());
    parts.loss().follow(mandate);
    earlierFailures.directed();
    if (isEnlisted()) {
      obeyed.setLazily(directive.version());
    } else {
      obeyed.set(directive.version());
    }
    if (!directive.withheld().equals(withheld.get())) {
      withheld.set(directive.withheld());
      outbox.withhold(directive.withheld());
      reportAgain();
    }
    parts.questions().confirmed(directive.version().tenure(), directive.questions());
    outbox.abandonNetting(directive.nettingLostThrough());
    asBystander(() -> !follow(directive, mandate, now));
  }

  /** Returns whether it has changed anything that others rely on. */
  private boolean follow(Directive directive, Lineage.Mandate mandate, long now) {
    Directive.Standing before = repairs.standing();
    Directive.Standing standing = directive.standing();
    Set<Long> applying = repairs.applyingEpochs();
    if (repairs.holdsUp(directive, now)) {
      return true;
    }
    // Only now, since the coordinator takes the standing and the epochs to be of this history.
    stamp.setLazily(mandate.stamp());
    List<Integer> receivers =
        directive.drafts().stream().flatMap(drive -> drive.reported().keySet().stream()).toList();
    boolean mayBegin = reported == null || !reported.isBehind(standing.blockVersion());
    repairs.follow(directive, mayBegin, recovery.unconfirmed(receivers, now), now);
    gate.heard(directive);
    directive.drafts().forEach(drive -> catchUp(drive.clock(), now));
    // A partition that is new would otherwise record its actions among those that have expired.
    if (parts.history().firstClock() == Long.MAX_VALUE
        || Math.max(now, parts.clock().read()) < standing.horizon()) {
      catchUp(directive.furthestClock(), now);
      parts.clock().advance(standing.horizon());
    }
    reviewedFrom = directive.reviewedFrom();
    followUps.dropBefore(directive.followUpsTaken());
    outbox.done(standing.lastDone(), directive.changedEffects());
    outbox.permits().grant(directive.grants(), directive.movesCopied());
    outbox.holdCorrections(directive.awaitingResults());
    if (standing.released() != before.released()) {
      outbox.releaseCorrections(standing.released());
    }
    boolean lapses = directive.lapse().repair() != lapse.repair();
    lapse = directive.lapse();
    if (lapses) { // At once, so that the review after its repair sees the result.
      new Lapses(parts).tick(lapse);
    }
    if (standing.horizon() != before.horizon()) {
      parts.history().expireBefore(expiredBefore());
      SentPostings.expireBefore(parts.staging(), standing.horizon());

      outbox.expire(standing.horizon());
      pages.dropBefore(standing.horizon());
      parts.questions().expireBefore(lapse.listsFrom());
      parts.flows().expireBefore(standing.horizon());
    }
    sender.hurry(!standing.equals(before));
    followed = directive.version();
    // Once it has said that it is idle, its next leader must refuse what may be stale.
    return !applying.containsAll(repairs.applyingEpochs())
        || standing.horizon() != before.horizon()
        || lapses
        || !directive.grants().isEmpty();
  }

  /**
   * A partition that no open repair has touched writes no entry for their progress. If its leader
   * goes, it is as if it had missed those directives.
   *
   * @param work returns whether its changes may be lost so
   */
  private void asBystander(BooleanSupplier work) {
    boolean bystands = reported == null && repairs.areBystanders();
    parts.staging().lazily(() -> work.getAsBoolean() && bystands && repairs.areBystanders());
  }

  /** The coordinator needs one stored copy of the revocation log. */
  void store() {
    parts.staging().stopPostponing();
    reportAgain();
  }

  void hear(Frame.Unchanged directive, long now) {
    if (directive.last().equals(followed)) {
      directed(followed, now);
    } else {
      parts.post().send(Catalog.COORDINATOR, new Frame.Missed());
    }
  }

  private void directed(Version directive, long now) {
    gossip.directed(now);
    parts.erased().eras().directed(now);
    parts.bars().lift(directive.tenure());
  }

  /** Partitions that a wrong clock has left far ahead would refuse this one's receipts as stale. */
  private void catchUp(long furthestClock, long now) {
    if (furthestClock - Math.max(now, parts.clock().read()) > LEFT_BEHIND_MICROS) {
      parts.clock().advance(furthestClock);
    }
  }

  /** A report may be the last for a long time, and cannot speak for the actions after it. */
  private long pinClock(long now) {
    if (!followUps.isEmpty()) {
      return 0; // A report may leave some out.
    }
    Position undecided =
        Objects.requireNonNullElse(parts.listings().nextUndecided(Position.START), Position.END);
    Position pin = Position.min(undecided, Position.min(outbox.pin(), earlierFailures.pin()));
    pin = Position.min(pin, recovery.pin(now));
    return Math.min(pin.clock(), Math.max(parts.clock().read(), now));
  }

  /**
   * A plan publishes nothing, and must become readable though a peer is down and confirms nothing.
   */
  private Report.Progress asReported(Report.Progress draft, long now) {
    Set<Integer> unconfirmed = recovery.unconfirmed(draft.sent().keySet(), now);
    return draft.applying() ? draft.awaiting(unconfirmed) : draft;
  }

  void noteRoom(boolean hasRoom, long now) {
    if (hasRoom || roomlessSince == 0) {
      roomlessSince = hasRoom ? 0 : now;
    }
  }

  /** Reports if it is time. Call it last before a seal, so that the report matches the batch. */
  void flush(long now) {
    asBystander(
        () -> {
          sender.hurry(repairs.flush(now) && !repairs.hasBacklog());
          return true;
        });
    Map<Long, Claimed> claims = outbox.permits().asked();
    long moveChanges = outbox.permits().moves().changes();
    sender.hurry(!claims.equals(lastClaims) || moveChanges != lastMoveChanges);
    lastClaims = claims;
    lastMoveChanges = moveChanges;
    if (!sender.isDue(now)) {
      return;
    }
    List<Report.Progress> drafts =
        repairs.progress(now).stream().map(draft -> asReported(draft, now)).toList();
    Directive.Standing standing = repairs.standing();
    List<Ruling.Verdict> verdicts =
        followUps.page(drafts.stream().anyMatch(Report.Progress::applying));
    var report =
        new Report(
            new Version(recovery.tenure(), ++reports),
            parts.clock().read(),
            revocations.version(),
            standing.lastDone(),
            standing.released(),
            parts.history().firstClock(),
            pinClock(now),
            outbox.awaitedResults(),
            outbox.unanswered() + (reported != null && reported.trailsItsUndos() ? 1 : 0),
            followUps.first(),
            verdicts,
            drafts,
            withheld.get(),
            repairs.fences(),
            outbox.repairsAwaitingResults(),
            parts.questions().unreported(),
            reviews.status(verdicts.size() == followUps.size()),
            areCalleesStored() ? null : parts.flows().callees(),
            repairs.survey(peers -> recovery.unconfirmed(peers, now), now),
            repairs.obstacles(),
            reported != null && reported.isBehind(revocations.version()),
            claims,
            outbox.permits().moves().page(),
            repairs.isOpen() && parts.staging().postpones(),
            repairs.epochsWithoutSlips(),
            roomlessSince != 0 && Math.abs(now - roomlessSince) > PAUSE_MICROS);
    var footing =
        new Lineage.Footing(
            stamp.get(),
            standing,
            revocations.digest(),
            parts.loss().foundAt(),
            parts.loss().get(),
            parts.loss().left(),
            parts.erased().eras().taken(),
            parts.erased().progress().cleared(),
            parts.erased().eras().witnessed());
    sender.send(report, footing, now);
  }
}
