package dev.unpick.core.outbox;

import dev.unpick.core.Settings;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Releases.Activation;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts the attempts that are due, a bounded number at a time, and takes their outcomes. */
final class Dispatcher {
  /** How many entries one pump takes from one queue, which keeps it to about a millisecond. */
  private static final int MAX_PER_PUMP = 256;

  /** How long to wait before looking at more held effects, if none of the last lot was free. */
  private static final long HELD_PAUSE_MICROS = 50_000;

  /** How often effects that lack their code are looked at again. */
  private static final long CODE_POLL_MICROS = 1_000_000;

  private final Settings settings;
  private final OutboxStore store;
  private final Lanes lanes;
  private final Kinds kinds;
  private final Reconciler reconciler;
  private final Operations operations;
  private final LateNews lateNews;
  private final DerivedEntries derivedEntries;
  private final SteadyClock clock;
  private final OutboxHost host;

  /** Of the step of a pump that is under way. Each starts afresh, so none starves another. */
  private final QuotaMeter growth = new QuotaMeter();

  private @Nullable EffectId heldCursor;
  private boolean isSweeping;
  private long heldPausedMicros;
  private long codePolledMicros;
  private long behindPolledMicros;
  private @Nullable Activation active;
  private final Map<Stage, Sweep> sweeps = new EnumMap<>(Stage.class);

  Dispatcher(OutboxParts parts) {
    clock = parts.clock;
    settings = parts.settings;
    store = parts.store;
    lanes = parts.lanes;
    kinds = parts.kinds;
    reconciler = parts.reconciler;
    lateNews = parts.lateNews;
    derivedEntries = parts.derivedEntries;
    operations = parts.operations;
    host = parts.host;
    for (Stage stage :
        List.of(
            Stage.GATHERING,
            Stage.AWAITING_TWINS,
            Stage.AWAITING_GRANT,
            Stage.WITHHELD,
            Stage.PARKED,
            Stage.BEHIND,
            Stage.AWAITING_REVIEW,
            Stage.WAITING)) {
      sweeps.put(stage, new Sweep(store, stage));
    }
    for (int lane = 0; lane < lanes.count(); lane++) {
      for (EffectId id : store.queues.page(Stage.IN_FLIGHT, lane, null, Integer.MAX_VALUE)) {
        lanes.get(lane).inherit(id);
      }
    }
  }

  void pump(long now) {
    watchCode(now);
    if (reconciler.permits.takeNews()) {
      wake(Stage.AWAITING_GRANT);
    }
    if (reconciler.holds.takeNews()) {
      wake(Stage.AWAITING_REVIEW);
      wake(Stage.WAITING);
    }
    if (Math.abs(now - behindPolledMicros) >= HELD_PAUSE_MICROS && !isWaking(Stage.BEHIND)) {
      behindPolledMicros = now;
      wake(Stage.BEHIND);
    }
    growth.drained();
    isSweeping = false;
    for (var sweep : sweeps.entrySet()) {
      // Those that are behind others are polled, so their sweep is never through.
      isSweeping |=
          sweep.getValue().advance(MAX_PER_PUMP, id -> reconsider(id, now))
              && sweep.getKey() != Stage.BEHIND;
    }
    growth.drained();
    EffectId due;
    for (int i = 0;
        i < MAX_PER_PUMP && !growth.isFull() && (due = store.queues.due(now)) != null;
        i++) {
      reconciler.reconcile(take(due), now);
    }
    growth.drained();
    releaseHeld(now);
    growth.drained();
    for (int number = 0; number < lanes.count(); number++) {
      Lane lane = lanes.get(number);
      giveUpOnSilent(lane, now);
      lane.hasBacklog = false;
      if (lane.mayHaveWork && !lanes.isHeld(lane)) {
        lane.mayHaveWork = false;
        for (Stage stage : Stage.TURNS) {
          if (!drain(lane, stage, now)) {
            lane.mayHaveWork = true;
            if (stage == Stage.READY) {
              break;
            }
          }
        }
      }
    }
  }

  boolean isPumpDue() {
    return isSweeping || anyLane(lane -> lane.hasBacklog && lane.isHalfEmpty());
  }

  boolean awaitsRoom() {
    return anyLane(lane -> lane.hasBacklog);
  }

  private boolean anyLane(Predicate<Lane> test) {
    for (int number = 0; number < lanes.count(); number++) {
      if (test.test(lanes.get(number))) {
        return true;
      }
    }
    return false;
  }

  /** A question about a missing kind or compensation ends when a release brings that. */
  private void watchCode(long now) {
    if (Math.abs(now - codePolledMicros) >= CODE_POLL_MICROS && !isWaking(Stage.PARKED)) {
      codePolledMicros = now;
      if (kinds.takeLackedCopy() || (active != null && !active.equals(kinds.active()))) {
        wake(Stage.PARKED);
      }
      active = kinds.active();
    }
  }

  private Entry take(EffectId id) {
    Entry entry = store.get(id);
    growth.add(charsOf(entry));
    return entry;
  }

  /** With those of the other effects that its correction covers. */
  private long charsOf(Entry entry) {
    return entry.operation == null || entry.operation.members.size() < 2
        ? entry.chars()
        : reconciler.groupOf(entry).stream().mapToLong(Entry::chars).sum();
  }

  /** Goes round the held effects, since only the partition knows when an action is final. */
  private void releaseHeld(long now) {
    if (Math.abs(now - heldPausedMicros) < HELD_PAUSE_MICROS) {
      return;
    }
    List<EffectId> page = store.queues.page(Stage.HELD, 0, heldCursor, MAX_PER_PUMP);
    heldCursor = page.size() < MAX_PER_PUMP ? null : page.getLast();
    heldPausedMicros = now;
    for (EffectId id : page) {
      Entry entry = take(id);
      long holder = operations.holderOf(entry, entry.holder);
      // Only the review after that repair knows of the decisions that it opens.
      boolean awaitsItsEnd = reconciler.holds.mayWait(entry) && host.isApplying(entry.holder);
      if (holder != entry.holder && !awaitsItsEnd) {
        entry.holder = holder;
        reconciler.reconcile(entry, now);
        heldPausedMicros = 0;
      }
      if (growth.isFull()) {
        heldCursor = id;
        return;
      }
    }
  }

  /** What the effects of a stage wait for may have come. */
  void wake(Stage stage) {
    Objects.requireNonNull(sweeps.get(stage)).restart();
  }

  /** Whether some effects of a stage have yet to learn that. */
  boolean isWaking(Stage stage) {
    return Objects.requireNonNull(sweeps.get(stage)).isDue()
        && store.queues.first(stage, 0) != null;
  }

  private boolean reconsider(EffectId id, long now) {
    Entry entry = take(id);
    if (entry.stage() == Stage.BEHIND) {
      derivedEntries.catchUp(entry, now);
      return !growth.isFull();
    }
    if (entry.stage() == Stage.GATHERING && reconciler.stages.mayPostAgain(entry)) {
      reconciler.abandon(entry, now);
      return !growth.isFull();
    }
    // A decision's delay must not turn the correction of what a receiver has into its withdrawal.
    boolean waitedAsNew = entry.stage() == Stage.WAITING && entry.corrected() == null;
    if ((entry.stage() == Stage.WITHHELD || waitedAsNew)
        && !reconciler.stages.isWithheld(entry)
        && hasBecomeLate(entry, now)) {
      entry.words.ask(Cause.LATE);
    }
    Cause cause =
        entry.stage() == Stage.PARKED
            ? reconciler.stages.causeOf(reconciler.carrierOf(entry))
            : null;
    if (cause == null || reconciler.lostHoldings.isStated(entry)) {
      reconciler.reconcile(entry, now);
    }
    return !growth.isFull();
  }

  /** Unless a person has had it sent though it was late already. */
  private boolean hasBecomeLate(Entry entry, long now) {
    Run.Effect wanted = entry.wanted;
    if (entry.newAsOfMicros == 0 || wanted == null || entry.operation != null || entry.isRight()) {
      return false;
    }
    LongPredicate isLateAt = at -> kinds.isLate(entry.position(), wanted, at - entry.newAsOfMicros);
    return isLateAt.test(clock.toWall(now))
        && entry.words.decisions().stream().noneMatch(word -> isLateAt.test(word.atMicros()));
  }

  private void giveUpOnSilent(Lane lane, long now) {
    for (EffectId id; !growth.isFull() && (id = lane.overdue(now)) != null; ) {
      String reason =
          "Its sender stopped, or lost the lead, before the outcome was saved. A node that is only"
              + " paused may yet send it, so stop any that is silent before you answer";
      end(take(id), Outcome.unknown(reason), now);
    }
  }

  /** Returns whether the queue is now empty. */
  private boolean drain(Lane lane, Stage stage, long now) {
    for (int i = 0; i < MAX_PER_PUMP && !growth.isFull(); i++) {
      EffectId id =
          store.queues.after(stage, lane.number, stage == Stage.FAILING ? lane.lastFailing : null);
      if (id == null || !lanes.tuned(lane).hasRoom(stage, now)) {
        lane.hasBacklog |= id != null && !stage.isRetry() && lane.isFull();
        return id == null;
      }
      lane.lastFailing = stage == Stage.FAILING ? id : lane.lastFailing;
      Entry entry = store.get(id);
      boolean prepared = prepare(entry, now);
      long chars = charsOf(entry);
      growth.add(chars);
      if (prepared) {
        start(entry, chars, lane, now);
      } else {
        reconciler.reconcile(entry, now);
      }
    }
    lane.hasBacklog |= !stage.isRetry();
    return false;
  }

  /** Gives the entry an operation with a safe next attempt, or else a reason to wait. */
  private boolean prepare(Entry entry, long now) {
    Operation operation = entry.operation;
    if (reconciler.stages.causeOf(entry) != null || LostHoldings.supersedesStep(entry)) {
      return false;
    }
    if (operation == null && reconciler.isCorrected(entry)) {
      operations.claimWith(entry);
    }
    // What may have arrived is not held: it has to be settled while its key is still known.
    if (operation == null || !operation.mayHaveArrived()) {
      entry.holder = operations.holderOf(entry, 0);
      if (entry.holder != 0
          || reconciler.stages.isWithheld(entry)
          || reconciler.groupOf(entry).stream().anyMatch(reconciler::isErased)
          || reconciler.loans.awaitsLender(entry)
          || reconciler.family.isBehind(entry)
          || reconciler.holds.of(entry) != null
          || reconciler.stages.awaitsGrant(entry)) {
        return false;
      }
    }
    Kinds.Declared declared = Objects.requireNonNull(kinds.of(entry));
    if (entry.held == null && !entry.isUnderWay()) {
      kinds.stamp(entry, declared);
    }
    if (operation == null) {
      operation = operations.open(declared, entry, now);
    }
    if (entry.doubts.isUnsure() && !operation.mayHaveArrived() && operation.cause == null) {
      Retries.doubtSince(
          declared.kind(), operation, entry.doubts.unsureSinceMicros(), LostSteps.UNSURE);
    }
    Retries.choose(declared.kind(), operation, false, clock, now);
    return operation.cause == null;
  }

  private void start(Entry entry, long chars, Lane lane, long now) {
    Operation operation = Objects.requireNonNull(entry.operation);
    EffectKind<?> kind = reconciler.kindOrThrow(entry);
    long since =
        Math.min(
            operation.firstSeenMicros,
            entry.doubts.isUnsure() ? entry.doubts.unsureSinceMicros() : now);
    long inDoubtSince = operation.mayHaveArrived() ? Math.max(1, clock.toWall(since)) : 0;
    if (!entry.listings.isEmpty() && store.unheardOf(entry.id) != null) {
      // A handler may have lost that it ran the same, under the key of a lost history.
      inDoubtSince = LossDoubts.ANY_TIME;
    }
    long deadline = Retries.begin(kind, operation, now);
    Attempt.Verb verb =
        operation.step == Operation.Step.VOID ? Attempt.Verb.VOID : Attempt.Verb.SEND;
    if (!operation.lookingUp && operation.step != Operation.Step.CORRECT) {
      entry.doubts.sendsAnew();
    }
    Attempt.Target target = lanes.target(kind, operation.payload(), inDoubtSince, entry.payer());
    host.dispatch(
        new Attempt(
            entry.id,
            operation.latestAttempt(),
            operation.lookingUp ? Attempt.Verb.LOOK_UP : verb,
            target instanceof Attempt.Inside inside
                ? inside.in(host.eraOf(entry.position()))
                : target,
            kind.name(),
            entry.key(settings.cluster(), operation.number),
            operation.subject.reference(),
            operation.payload(),
            operations.amends(entry),
            clock.toWall(deadline),
            entry.stage().turn()));
    lane.started(entry.id, entry.stage(), chars, deadline + Attempt.MAX_DURATION_MICROS, now);
    reconciler.launch(entry, host.clock());
  }

  void attempted(OutboxCommand.Attempted report, long now) {
    Entry entry = store.find(report.effect());
    Operation operation = entry == null ? null : entry.operation;
    if (entry == null || operation == null || !operation.owns(report.number())) {
      if (entry != null && report.outcome().isCarriedOut()) {
        Outcome late = report.outcome();
        String answer = late.kind() == Outcome.Kind.DONE ? late.text() : "";
        lateNews.carriedOut(entry, report.number(), answer, now);
      }
      return;
    }
    Outcome outcome = report.outcome();
    if (outcome.kind() == Outcome.Kind.CUT_SHORT) {
      // A late one settles its question, since nothing would ask again.
      boolean isAwaited =
          entry.stage() == Stage.IN_FLIGHT && report.number() == operation.latestAttempt();
      Kinds.Declared declared = isAwaited ? kinds.of(entry) : null;
      outcome =
          declared == null
              ? Outcome.done("")
              : Retries.ofCutShort(declared.kind(), operation, outcome, now);
    }
    if (entry.stage() == Stage.IN_FLIGHT && report.number() == operation.latestAttempt()) {
      lanes.get(entry.place.lane()).heard(outcome, now);
      end(entry, outcome, now);
    } else if (outcome.kind() == Outcome.Kind.DONE) {
      reconciler.complete(entry, outcome.text(), now);
    } else if (operation.doubt == report.number() && outcome.kind() != Outcome.Kind.UNKNOWN) {
      hearLate(entry, operation, outcome, now);
    }
  }

  /** The only attempt that was in doubt has reported after all, whatever has been tried since. */
  private void hearLate(Entry entry, Operation operation, Outcome outcome, long now) {
    if (entry.stage() == Stage.IN_FLIGHT && !operation.lookingUp) {
      // A repeat is on its way, and its outcome is the one that counts.
      operation.doubt = Operation.NO_DOUBT;
      operation.pending = outcome.kind() == Outcome.Kind.PENDING;
    } else {
      reconciler.learnLate(entry, outcome, now);
      if (operation.cause == null && reconciler.isLeft(entry)) {
        operation.park(
            operation.pending ? Cause.OUTCOME_UNKNOWN : Cause.UNREACHABLE, operation.note);
      }
    }
    reconciler.reconcile(entry, now);
  }

  private void end(Entry entry, Outcome outcome, long now) {
    if (outcome.kind() == Outcome.Kind.DONE) {
      reconciler.complete(entry, outcome.text(), now);
      return;
    }
    Operation operation = Objects.requireNonNull(entry.operation);
    Kinds.Declared declared = kinds.of(entry);
    boolean isInside = declared != null && declared.isInside();
    Retries.learn(operation, outcome, isInside, now);
    if (reconciler.stages.causeOf(entry) == null) {
      boolean isNotFound = outcome.kind() == Outcome.Kind.NOT_FOUND;
      Retries.choose(reconciler.kindOrThrow(entry), operation, isNotFound, clock, now);
    }
    reconciler.land(entry);
    reconciler.reconcile(entry, now);
  }
}
