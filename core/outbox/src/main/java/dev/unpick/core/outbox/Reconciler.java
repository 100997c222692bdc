package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what each effect waits for, from what is wanted, what the receiver holds and the open
 * operation. Whoever changes an entry calls {@link #reconcile}, which is safe to repeat.
 */
final class Reconciler {
  /** A lost answer and a look-up that lags are bad luck. More suggests that it will fail again. */
  private static final int MAX_PASSING_FAILURES = 2;

  private final String cluster;
  private final Kinds kinds;
  private final OutboxHost host;
  private final OutboxStore store;
  private final Listings listings;
  private final Lanes lanes;
  private final Results results;
  private final WriteOffs writeOffs;
  private final Filing filing;
  private final Rounds rounds;
  private final Register<Long> releasedEpoch;
  private final Register<List<Long>> awaitingResults;

  final HandoverRecall recall;
  final Holds holds;
  final Permits permits;
  final ReplacedEffects replacedEffects;
  final Family family;
  final Corrections corrections;
  final LostHoldings lostHoldings;

  /** The repairs whose effects start nothing new. */
  List<Long> withheld = List.of();

  Reconciler(OutboxParts parts) {
    boolean isAttached = Attached.is(parts.service.service());
    awaitingResults = parts.awaitingResults;
    rounds = parts.rounds;
    recall = parts.recall;
    holds =
        new Holds(
            parts.staging, parts.partition, parts.store, parts.kinds, parts.rounds, isAttached);
    permits = new Permits(parts.staging, parts.kinds, parts.store, isAttached);
    replacedEffects = new ReplacedEffects(parts.rounds, parts.mailboxes);
    cluster = parts.cluster;
    kinds = parts.kinds;
    host = parts.host;
    store = parts.store;
    listings = parts.listings;
    lanes = parts.lanes;
    results = parts.results;
    writeOffs = parts.writeOffs;
    releasedEpoch = parts.releasedEpoch;
    var leftEffects = new LeftEffects(parts.staging, kinds, results);
    filing = new Filing(store, listings, results, leftEffects, parts.causedEffects, this);
    family = new Family(store, this);
    corrections = new Corrections(store, this, family);
    lostHoldings = new LostHoldings(store, kinds, parts.statements, this);
  }

  /** The entry whose operation acts for this one: itself, unless it shares a correction. */
  Entry carrierOf(Entry entry) {
    Operation operation = entry.operation;
    if (operation == null || operation.carrier == null) {
      return entry;
    }
    // A correction that a person has left holds no history, so its older effects expire first.
    Entry carrier = store.find(operation.carrier);
    if (carrier == null) {
      operation.orphan(entry.id);
    }
    return carrier == null ? entry : carrier;
  }

  /** Every entry that a carrier's operation acts for. */
  List<Entry> groupOf(Entry carrier) {
    return carrier.operation == null || carrier.operation.members.size() < 2
        ? List.of(carrier)
        : store.retained(carrier.operation.members);
  }

  /** The key under which what an entry holds was sent. */
  String heldKey(Entry entry) {
    return entry.sendKey(cluster, entry.heldOperation);
  }

  /** The key under which what a listing took back was sent. */
  String takenBackKey(Entry entry, Entry.Listing listing) {
    return entry.sendKey(cluster, listing.takenBackOperation());
  }

  /** See {@link Entry#compensated}. The caller reconciles the entry. */
  void compensated(
      Entry entry, Run.@Nullable Effect held, String key, Predicate<Entry.Listing> credited) {
    entry.compensated(held, key, results.keepsAnswer(entry) ? results.answer(entry) : "", credited);
    replacedEffects.takenBack(entry);
  }

  /** The same, by a step that is not on record: a person's own, or a lost history's. */
  void compensatedUnseen(Entry entry, Run.@Nullable Effect after, long now) {
    String key = entry.id.name() + " by hand " + entry.words.decisions().size();
    ConfirmedCorrection told = isCorrected(entry) ? corrections.note(entry, key, after) : null;
    compensated(entry, told == null ? null : after, key, _ -> true);
    if (told != null) {
      corrections.makeUp(entry, told, now);
    }
  }

  /** Whether a person has said that a carrier's operation is not to be tried again. */
  boolean isLeft(Entry carrier) {
    return groupOf(carrier).stream().anyMatch(it -> it.words.isLeftAlone());
  }

  /** The entry must have been saved before, if it is part of a group. */
  void reconcile(Entry entry, long now) {
    Entry carrier = carrierOf(entry);
    if (carrier.stage() == Stage.IN_FLIGHT) {
      filing.file(entry, entry.stage(), entry.place.lane(), carrier);
      return;
    }
    List<Entry> group = groupOf(carrier);
    if (LostHoldings.supersedesStep(carrier)) {
      group.forEach(it -> it.doubts.turnedIf(it.hasOutgrown(Objects.requireNonNull(it.operation))));
      abandon(carrier, now);
    } else if (carrier.operation != null
        && !carrier.operation.mayHaveArrived()
        && (isOutgrown(group) || group.stream().anyMatch(this::isErased))) {
      abandon(carrier, now);
    } else {
      place(carrier, group, now);
    }
  }

  private static boolean isOutgrown(List<Entry> group) {
    for (Entry member : group) {
      if (member.hasOutgrown(Objects.requireNonNull(member.operation))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a repair or a person wants a step for it that may not leave, since its key is erased.
   */
  boolean isErased(Entry entry) {
    return !(entry.listings.isEmpty() && entry.words.decisions().isEmpty())
        && host.isErased(entry.key, entry.position())
        && !isPosting(entry);
  }

  /** The same for a change that is only drafted. */
  boolean isErased(Action action, Run.Effect effect) {
    if (!host.isErased(action.key(), action.position())) {
      return false;
    }
    Kinds.Declared declared = kinds.toSend(action.position(), effect);
    return declared == null || !declared.isInside();
  }

  /** Takes an attempt out of flight. The caller then reconciles its entry. */
  void land(Entry carrier) {
    if (carrier.stage() == Stage.IN_FLIGHT) {
      lanes.get(carrier.place.lane()).landed(carrier.id);
      store.queues.file(carrier, Stage.SETTLED, 0, 0);
    }
  }

  /** Drops an operation that certainly had no effect. The next one gets a new key. */
  void abandon(Entry carrier, long now) {
    List<Entry> group = groupOf(carrier);
    writeOffs.keep(carrier, group);
    var moot = new ArrayList<EffectId>();
    for (Entry member : group) {
      member.operation = null;
      if (family.isWithdrawn(member) && !WriteOffs.mayHaveComeLast(member)) {
        // A withdrawal that was called lost has arrived meanwhile, and is the last word after all.
        family.rivalsOf(member).forEach(rival -> moot.add(rival.id));
        member.held = null;
      }
      place(member, List.of(member), now);
    }
    store.retained(moot).stream()
        .filter(rival -> rival.linkedTo != null && family.isIdle(rival))
        .forEach(rival -> giveUp(rival, "The message has been withdrawn", now));
  }

  /** The receiver has carried the operation out. */
  void complete(Entry carrier, String answer, long now) {
    land(carrier);
    List<Entry> group = groupOf(carrier);
    int number = Objects.requireNonNull(carrier.operation).number;
    String key = carrier.key(cluster, number);
    if (group.size() > 1) {
      store.corrected(group, key);
    }
    var told = new HashMap<EffectId, ConfirmedCorrection>();
    for (Entry member : group) {
      Operation operation = Objects.requireNonNull(member.operation);
      if (operation.step == Operation.Step.CORRECT) {
        told.put(member.id, corrections.note(member, key, operation.target));
      }
      listings.learn(
          member,
          () -> {
            if (operation.step == Operation.Step.SEND) {
              member.received(operation.subject, operation.number, answer);
            } else if (operation.isAdjustment()) {
              member.held = operation.subject;
              compensated(member, null, key, creditedBy(member));
              member.received(Objects.requireNonNull(operation.target), operation.number, answer);
            } else {
              compensated(member, operation.target, key, creditedBy(member));
            }
          });
      member.operation = null;
      member.doubts.stepTaken();
      store.save(member);
    }
    // Only now, since what follows for one member's family may reach another member.
    for (Entry member : group) {
      ConfirmedCorrection correction = told.get(member.id);
      if (correction != null) {
        corrections.makeUp(member, correction, now);
      }
      // Whoever left it may have made up for it by hand, so no further step follows unasked.
      member.takeUpIfRight();
      place(member, List.of(member), now);
    }
  }

  /** Ends an offshoot whose work is another's. */
  void giveUp(Entry offshoot, String note, long now) {
    if (offshoot.operation != null) {
      abandon(carrierOf(offshoot), now);
    }
    offshoot.held = null;
    offshoot.wanted = null;
    offshoot.words.takeUp();
    offshoot.words.remark(note);
    reconcile(offshoot, now);
  }

  /** The only attempt of a carrier that was in doubt has not been carried out so far. */
  void learnLate(Entry carrier, Outcome outcome, long now) {
    land(carrier);
    Operation operation = Objects.requireNonNull(carrier.operation);
    listings.learn(carrier, () -> Retries.learnLate(operation, outcome, now));
  }

  /**
   * A compensation counts for the repairs that it left for, and not for one that found it under
   * way. If those have all closed, it counts for any that could have sent it.
   */
  private Predicate<Entry.Listing> creditedBy(Entry entry) {
    List<Entry.Listing> served = entry.listings.stream().limit(entry.listingsServed).toList();
    return served.stream().anyMatch(Entry.Listing::mayBeCompensated)
        ? served::contains
        : listing -> !withheld.contains(listing.repair());
  }

  /** An attempt of the carrier's operation has been dispatched. */
  void launch(Entry carrier, long clock) {
    boolean isFresh = !Objects.requireNonNull(carrier.operation).mayHaveArrived();
    for (Entry member : groupOf(carrier)) {
      member.listingsServed = isFresh ? member.listings.size() : member.listingsServed;
      member.attemptedClock = member.listings.isEmpty() ? 0 : clock;
      Permits.begin(member);
      boolean carries = member.id.equals(carrier.id);
      filing.file(member, carries ? Stage.IN_FLIGHT : Stage.MERGED, carrier.place.lane(), carrier);
    }
  }

  private void place(Entry carrier, List<Entry> group, long now) {
    lostHoldings.consult(carrier, now);
    lostHoldings.dropIfHandedOver(carrier);
    Stage stage = stageOf(carrier, now);
    int lane = 0;
    if (stage.isInLane()) {
      Lane chosen = lanes.of(kindOrThrow(carrier), carrier.subject());
      chosen.mayHaveWork = true;
      lane = chosen.number;
    }
    for (Entry member : group) {
      if (stage == Stage.PARKED) {
        filing.file(member, member.words.isLeft() ? Stage.SETTLED : Stage.PARKED, 0, carrier);
      } else {
        filing.file(member, member.id.equals(carrier.id) ? stage : Stage.MERGED, lane, carrier);
      }
    }
  }

  private Stage stageOf(Entry entry, long now) {
    Operation operation = entry.operation;
    // What is in doubt never waits: it has to be settled while its key is still known.
    boolean mayWait = operation == null || !operation.mayHaveArrived();
    // One that is right may have been wrong after an earlier repair, whose round is still open.
    boolean mayHaveTwin = operation != null || !entry.isRight() || entry.listings.size() > 1;
    if (mayWait && mayHaveTwin && awaitsTwins(entry)) {
      return Stage.AWAITING_TWINS;
    }
    // Nothing looks at one that is with a person when its repair is let go.
    boolean isParked = operation != null && operation.cause != null;
    if (((mayWait || isParked) && holdsItsResult(entry))
        || (mayWait && mayBeRightOnlyForNow(entry))) {
      return Stage.WITHHELD;
    }
    if (operation == null
        && !entry.words.isLeft()
        && entry.isRight()
        && (results.awaitsCode(entry) || LostHoldings.isAsked(entry))) {
      return Stage.PARKED;
    }
    if (operation == null && entry.isRight()) {
      entry.words.dropPassingQuestion();
      return replacedEffects.awaitsTaker(entry) ? Stage.WAITING : Stage.SETTLED;
    }
    if (operation == null && !entry.words.isLeft() && isErased(entry)) {
      entry.words.leaveUnasked();
    }
    if (operation == null && entry.words.isLeft()) {
      return Stage.SETTLED;
    }
    if (awaitsOtherPostings(entry)) {
      return Stage.GATHERING;
    }
    if (causeOf(entry) != null) {
      return Stage.PARKED;
    }
    if (mayWait && family.isBehind(entry)) {
      return Stage.BEHIND;
    }
    if (mayWait && isWithheld(entry)) {
      return Stage.WITHHELD;
    }
    // A hold can last for days, and a grant from before it would outlast changes to the approval.
    Holds.Hold hold = holds.of(entry);
    if (hold == null && awaitsGrant(entry)) {
      return Stage.AWAITING_GRANT;
    }
    if (operation != null && operation.dueMicros > now) {
      return Stage.DELAYED;
    }
    if (entry.holder != 0) {
      return Stage.HELD;
    }
    if (operation == null && isGathering(entry)) {
      return Stage.GATHERING;
    }
    if (hold != null) {
      if (hold.stage() == Stage.PARKED) {
        entry.words.ask(Cause.TELLS_OF_LEFT);
        entry.words.remark(hold.reason());
      }
      return hold.stage();
    }
    if (operation != null && operation.failures > 0) {
      return operation.failures <= MAX_PASSING_FAILURES ? Stage.RETRYING : Stage.FAILING;
    }
    return entry.listings.isEmpty() ? Stage.READY : Stage.READY_FOR_REPAIR;
  }

  /** One that a person is asked about stays with them. Their word is what waits. */
  private boolean awaitsTwins(Entry entry) {
    return rounds.isOpen(entry.epoch)
        || (recall.isOpen()
            && !entry.listings.isEmpty()
            && !entry.words.isLeft()
            && causeOf(entry) == null);
  }

  /**
   * A repair's postings leave in no order, so a handler may refuse one only because another is yet
   * to come. It is tried again once they have all been answered, and only then goes to a person.
   */
  boolean mayPostAgain(Entry entry) {
    return isRefusedPosting(entry) && entry.epoch <= releasedEpoch.get();
  }

  private boolean awaitsOtherPostings(Entry entry) {
    return isRefusedPosting(entry)
        && entry.epoch > releasedEpoch.get()
        && entry.stage() != Stage.PARKED
        && !entry.words.isLeftAlone();
  }

  private boolean isRefusedPosting(Entry entry) {
    return entry.operation != null && entry.operation.cause == Cause.REFUSED && isPosting(entry);
  }

  boolean isPosting(Entry entry) {
    Kinds.Declared declared = kinds.of(entry);
    return declared != null && declared.isInside();
  }

  /** A move sends nothing, but its result's handler may, and no limit would count that. */
  boolean holdsItsResult(Entry entry) {
    return withheld.contains(entry.transfers.repair()) && results.isOutOfStep(entry);
  }

  /** Its last repair may yet be stopped, and no status that had closed could open again. */
  private boolean mayBeRightOnlyForNow(Entry entry) {
    int last = entry.listings.size() - 1;
    return last > 0 && entry.isRight() && entry.isUnsent(last, withheld);
  }

  boolean isWithheld(Entry entry) {
    return !withheld.isEmpty()
        && (entry.listings.stream().anyMatch(one -> one.isOpen() && withheld.contains(one.repair()))
            || entry.transfers.givers().stream()
                .anyMatch(giver -> withheld.contains(giver.repair()))
            || withheld.contains(entry.payer()));
  }

  /** A correction waits for all grants, so that none comes between a recipient's messages. */
  boolean awaitsGrant(Entry entry) {
    return !permits.allows(entry)
        || (entry.operation == null && permits.awaitsAnswer(withheld) && isCorrected(entry));
  }

  /** Whether an effect that needs a correction may be part of one now. */
  boolean mayBeCorrected(Entry entry) {
    return !LostHoldings.isAsked(entry)
        && !isErased(entry)
        && !isGathering(entry)
        && !awaitsTwins(entry)
        && !isWithheld(entry)
        && !family.isBehind(entry)
        && holds.of(entry) == null
        && permits.allows(entry);
  }

  private boolean isGathering(Entry entry) {
    return (entry.epoch > releasedEpoch.get()
            || entry.listings.stream()
                .anyMatch(one -> one.isOpen() && awaitingResults.get().contains(one.repair())))
        && kindOrThrow(entry).compensation() instanceof Compensation.Correction;
  }

  /** Why a carrier with work to do cannot go on without a person, if it cannot. */
  @Nullable Cause causeOf(Entry carrier) {
    if (carrier.words.isOldLeft()) {
      return Cause.REPLACES_LEFT;
    }
    if (carrier.operation != null && carrier.operation.cause != null) {
      return carrier.operation.cause;
    }
    Kinds.Declared declared = kinds.of(carrier);
    if (declared == null) {
      return Cause.KIND_MISSING;
    }
    boolean isFinal = carrier.held != null && declared.compensation() instanceof Compensation.None;
    if (!isFinal && !kinds.receiversInDoubt(carrier).isEmpty()) {
      return Cause.RECEIVER_UNKNOWN;
    }
    if (LostHoldings.isAsked(carrier) && (carrier.doubts.hadOtherGoal() || !isFinal)) {
      return carrier.doubts.hadOtherGoal() ? Cause.HOLDING_UNKNOWN : Cause.MAYBE_SENT;
    }
    boolean asksOtherwise =
        carrier.operation == null
            && carrier.words.question() != null
            && carrier.words.question() != Cause.LATE;
    if (!isFinal && !asksOtherwise && lostHoldings.lacksKey(carrier)) {
      return Cause.KEY_UNKNOWN;
    }
    if (carrier.operation != null) {
      return isFinal && carrier.operation.step == Operation.Step.VOID && declared.isInside()
          ? Cause.NO_COMPENSATION
          : null;
    }
    if (isFinal) {
      return Cause.NO_COMPENSATION;
    }
    return carrier.held != null && carrier.words.question() == Cause.LATE
        ? null
        : carrier.words.question();
  }

  /** Whether what an entry holds is taken back by a correction. */
  boolean isCorrected(Entry entry) {
    return kinds.compensationOf(entry) instanceof Compensation.Correction;
  }

  boolean isAdjustable(Entry entry) {
    Kinds.Declared declared = kinds.of(entry);
    return declared != null && declared.kind().difference().isPresent();
  }

  EffectKind<?> kindOrThrow(Entry entry) {
    return Objects.requireNonNull(kinds.of(entry)).kind();
  }
}
