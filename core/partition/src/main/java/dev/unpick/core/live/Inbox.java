package dev.unpick.core.live;

import dev.unpick.core.Overtime;
import dev.unpick.core.exec.Program;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.CorrectedCalls;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.WaitingCalls;
import dev.unpick.core.recovery.CallRecovery;
import dev.unpick.core.recovery.CallsInDoubt;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.ActionId;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Question;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs arriving calls and results, in order within each lane. One that must wait holds up only its
 * lane. Once they have filled a drain, the rest wait for the next. Only so many lanes have a
 * worker: the others are parked in the store, and take turns.
 */
public final class Inbox {
  /** How many calls of one lane run before the other lanes and requests get a turn. */
  private static final int TURN = 32;

  private static final long CODE_POLL_MICROS = 500_000;

  private static final int WORKER_BYTES = 1024;
  private static final int FEWEST_WORKERS = 4;

  /** A worker that has run nothing for this long gives way to a parked lane. */
  private static final long STUCK_MICROS = 1_000_000;

  /** While this many calls wait and some could run, further packets stay with their senders. */
  private static final long MOST_BEHIND = 1_000_000;

  /** In this time a plan can be drafted, and shown as withdrawing a call. */
  private static final long LATE_MICROS = 2_000_000;

  private final Parts parts;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Runner runner;
  private final Outbox outbox;
  private final CallRecovery recovery;
  private final CallsInDoubt inDoubt;

  /** The one that has waited longest is first. */
  private final LinkedHashMap<Delivery.Lane, Worker> workers = new LinkedHashMap<>();

  private final Turns<Worker> ready = new Turns<>(worker -> worker.account);
  private final List<Worker> refused = new ArrayList<>();
  private final List<Worker> lackingCode = new ArrayList<>();

  /** By handler, since when its calls have found no version that takes them. */
  private final Map<String, Long> awaitedSince = new HashMap<>();

  private final QuotaMeter growth = new QuotaMeter();
  private long polledAt;

  /** How many lanes have calls and no worker, and the last that was looked at for its turn. */
  private long parked;

  private Delivery.@Nullable Lane lastRoused;
  private long lastNow;

  /**
   * A lane with waiting calls. It is ready, refused, lacking code or fetching, and never two of
   * those.
   */
  private final class Worker {
    final Delivery.Lane lane;
    final Lookups.Reader reader = lookups.new Reader(now -> resume(this, now));

    /** What has been fetched is fresh for the calls up to this one, which had arrived by then. */
    long freshThrough = -1;

    /** Its first call is large, and is not worth running again without the host's turn. */
    boolean awaitsTurn;

    long activeAt = lastNow;
    boolean dismissed;

    /** Of the last call that it has looked at. */
    int account;

    Worker(Delivery.Lane lane) {
      this.lane = lane;
    }
  }

  public Inbox(
      Parts parts,
      Repairs repairs,
      Lookups lookups,
      Runner runner,
      Outbox outbox,
      CallRecovery recovery) {
    this.parts = parts;
    this.repairs = repairs;
    this.lookups = lookups;
    this.runner = runner;
    this.outbox = outbox;
    this.recovery = recovery;
    inDoubt = new CallsInDoubt(parts);
    parked = parts.waiting().laneCount();
  }

  /** This partition has just been found to have lost history. */
  public void wentBack(long now) {
    inDoubt.wentBack(now);
  }

  /** Whether a request may have run in what a resume has lost. */
  public boolean mayHaveRun(Command.Write write, long now) {
    return inDoubt.mayHaveCome(write, now);
  }

  public void receive(int from, Frame.Packet packet, long now) {
    boolean behind = parts.waiting().count() >= MOST_BEHIND && !ready.isEmpty();
    if (!behind && !recovery.isUnderway(from)) {
      parts.calls().receive(from, packet);
      while (parts.calls().hasArrivals()) {
        parts
            .calls()
            .take(
                (delivery, _) -> {
                  recovery.taken(from, delivery);
                  arrive(delivery.againIf(inDoubt.isEarlier(delivery)), now);
                });
        repairs.callsArrived();
        parkSurplus();
      }
    }
  }

  public void receive(int from, Frame.FoundCalls page, long now) {
    recovery.receive(from, page, call -> arrive(call.againIf(inDoubt.isEarlier(call)), now), now);
    repairs.callsArrived();
  }

  /** Queues it for a later slice. A result never runs inside the outbox's own work. */
  public void add(Delivery delivery) {
    if (!isWaiting(delivery.lane())) {
      Worker worker = workers.computeIfAbsent(delivery.lane(), Worker::new);
      worker.account = delivery.account();
      ready.add(worker);
    }
    parts.waiting().add(delivery);
  }

  private boolean isWaiting(Delivery.Lane lane) {
    return workers.containsKey(lane) || (parked > 0 && parts.waiting().has(lane));
  }

  private long mostWorkers() {
    return Math.max(FEWEST_WORKERS, parts.workers().memory() / 4 / WORKER_BYTES);
  }

  /** Call it between actions. */
  private void parkSurplus() {
    while (workers.size() > FEWEST_WORKERS && workers.size() > mostWorkers()) {
      Worker longest = workers.pollFirstEntry().getValue();
      longest.dismissed = true;
      longest.reader.abandon();
      parked += parts.waiting().has(longest.lane) ? 1 : 0;
    }
  }

  private boolean mayRouse(long now) {
    return parked > 0
        && (workers.size() < mostWorkers()
            || (ready.isEmpty()
                && Math.abs(now - workers.firstEntry().getValue().activeAt) >= STUCK_MICROS));
  }

  /** Gives workers to the next parked lanes. Each may replace one that is stuck. */
  private void rouseSome(long now) {
    List<Delivery.Lane> next =
        parts.waiting().lanesAfter(lastRoused, parts.settings().sliceSteps());
    lastRoused = next.isEmpty() ? null : lastRoused;
    var roused = new ArrayList<Worker>();
    for (int index = 0; index < next.size() && mayRouse(now); index++) {
      lastRoused = next.get(index);
      if (!workers.containsKey(lastRoused)) {
        parked--;
        roused.add(workers.computeIfAbsent(lastRoused, Worker::new));
        parkSurplus();
      }
    }
    ready.addAll(roused);
  }

  private void arrive(Delivery delivery, long now) {
    lastNow = now;
    // After a full drain the lanes that it held back go first.
    if (growth.isFull() || growth.wasFull() || isWaiting(delivery.lane())) {
      add(delivery);
      return;
    }
    var worker = new Worker(delivery.lane());
    if (!run(worker, delivery, false, now)) {
      parts.waiting().add(delivery);
      worker.freshThrough = parts.waiting().lastNumber();
      workers.put(worker.lane, worker);
    }
  }

  /** Returns whether more lanes can run before the next drain. */
  public boolean work(long now) {
    lastNow = now;
    parkSurplus();
    if (mayRouse(now)) {
      rouseSome(now);
    }
    for (int turns = Math.min(ready.size(), parts.settings().sliceSteps());
        turns > 0 && !growth.isFull();
        turns--) {
      turn(ready.removeFirst(), now);
    }
    return (!ready.isEmpty() || mayRouse(now)) && !growth.isFull();
  }

  public void drained() {
    growth.drained();
  }

  public void tick(long now) {
    ready.addAll(refused);
    refused.clear();
    recovery.tick(now);
    if (Math.abs(now - polledAt) >= CODE_POLL_MICROS) {
      polledAt = now;
      retryForCode();
    }
  }

  /** Another release has become active. */
  public void activated() {
    awaitedSince.clear();
    retryForCode();
  }

  private void retryForCode() {
    ready.addAll(lackingCode);
    lackingCode.clear();
  }

  /** Code that never comes must not hold a lane for ever, nor a repair that is behind it. */
  private boolean awaitsCode(Delivery delivery, Program program, long now) {
    if (parts.code().active() == null
        || delivery.lane().source() > parts.catalog().partitionCount()) {
      return true; // Another leader has what this one lacks.
    }
    // A result is of this very service, so other code is not on its way. It is listed at once.
    return !(program instanceof Program.Handled)
        && !(delivery.origin() instanceof Origin.Result)
        && now - awaitedSince.computeIfAbsent(delivery.handler(), _ -> now)
            < Limits.CODE_PATIENCE.toNanos() / 1000;
  }

  private void resume(Worker worker, long now) {
    if (growth.isFull()) {
      ready.addFirst(worker); // What it has fetched does not stay fresh for long.
    } else {
      turn(worker, now);
    }
  }

  private void turn(Worker worker, long now) {
    if (worker.dismissed) {
      return;
    }
    for (int ran = 0; ran < TURN && !growth.isFull(); ran++) {
      WaitingCalls.Waiting first = parts.waiting().first(worker.lane);
      if (first == null) {
        workers.remove(worker.lane);
        worker.reader.abandon();
        return;
      }
      if (first.number() > worker.freshThrough) {
        worker.reader.forget();
        worker.freshThrough = parts.waiting().lastNumber();
      }
      if (!run(worker, first.delivery().againIf(inDoubt.wasWaiting(first.number())), true, now)) {
        return;
      }
    }
    ready.add(worker);
  }

  private static boolean isLate(Delivery delivery, long now) {
    return delivery.late()
        || (delivery.origin() instanceof Origin.Called call
            && now - call.parent().clock() > LATE_MICROS);
  }

  /** Whoever approved the repair has not said that this happened. */
  private void askAboutFact(long repair, Action fact) {
    parts
        .questions()
        .add(
            new Question.Key(repair, Question.Kind.FACTS_RECORDED, ""),
            new ActionId(parts.id(), fact.position()),
            "It was called with a repaired value");
  }

  private boolean run(Worker worker, Delivery delivery, boolean waited, long now) {
    worker.account = delivery.account();
    if (delivery.origin() instanceof Origin.Called call) {
      parts.clock().advance(call.parent().clock());
    }
    Repairs.Correction correction = repairs.correction(delivery);
    boolean corrected = correction != null && correction.isFinal();
    String input =
        correction != null && corrected ? correction.input() : delivery.inputUnlessWithdrawn();
    Program program =
        input == null
            ? null
            : parts
                .code()
                .forCall(
                    delivery.handler(),
                    input,
                    delivery.origin() instanceof Origin.Called ? delivery.key() : null);
    if (program instanceof Program.Broken
        && correction == null
        && delivery.origin() instanceof Origin.Result result) {
      input = Objects.requireNonNullElse(outbox.resultInput(result), input);
      program = parts.code().forCall(delivery.handler(), input, null);
    }
    if (program != null && awaitsCode(delivery, program, now)) {
      worker.freshThrough = -1;
      lackingCode.add(worker);
      return false;
    }
    if (worker.awaitsTurn && !parts.settings().largeTurn().getAsBoolean()) {
      refused.add(worker);
      return false;
    }
    int version =
        switch (program) {
          case null -> parts.code().releases().active().versionOf(delivery.handler());
          case Program.Handled<?> handled -> handled.handler().version();
          case Program.Broken _ when delivery.origin() instanceof Origin.Result ->
              parts.code().releases().active().versionOf(delivery.handler());
          default -> 0;
        };
    var task =
        new Runner.Task(
            delivery.origin(),
            delivery.key(),
            delivery.handler(),
            version,
            input != null ? input : Objects.requireNonNullElse(delivery.inputUnlessWithdrawn(), ""),
            program,
            List.of(),
            correction != null && !corrected,
            delivery.again(),
            isLate(delivery, now),
            correction != null && corrected ? correction.repair() : delivery.payer(),
            delivery.account(),
            delivery.era());
    long held = parts.staging().heldBytes();
    Runner.Outcome outcome = runner.run(task, worker.reader, now);
    growth.add(parts.staging().heldBytes() - held);
    growth.endIf(parts.settings().overtime().get() != Overtime.NONE);
    worker.awaitsTurn = outcome.equals(Runner.NO_TURN);
    if (outcome instanceof Runner.Committed(Action action)) {
      if (waited) {
        parts.waiting().removeFirst(worker.lane);
        worker.activeAt = now;
        workers.putLast(worker.lane, worker);
      }
      if (action.failsUnseen(action.run())) {
        parts.listings().askLive(action.position());
      }
      if (task.payer() != 0 && program != null && program.isFact()) {
        askAboutFact(task.payer(), action);
      }
      if (corrected || action.run().isLeftToReplay()) {
        CorrectedCalls.add(parts.staging(), delivery);
      }
      repairs.callRan(delivery, action, corrected);
      if (delivery.origin() instanceof Origin.Result result) {
        outbox.resultRan(result, action.position(), now);
      }
      return true;
    }
    if (outcome instanceof Runner.Refused) {
      worker.freshThrough = -1;
      refused.add(worker);
    }
    return false;
  }
}
