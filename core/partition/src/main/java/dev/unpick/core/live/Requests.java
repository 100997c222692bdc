package dev.unpick.core.live;

import dev.unpick.core.Overtime;
import dev.unpick.core.exec.Program;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Clients' writes: checks each, answers a repeated one from history, and runs the rest. */
public final class Requests {
  private static final int MAX_WAITING = 50_000;

  /** For each round of look-ups. */
  private static final long PATIENCE_MICROS = 2_000_000;

  /** After this no round gets more time, so that the answer comes before the host gives up. */
  private static final long ROUNDS_MICROS = 7_000_000;

  private static final Reply NO_ROOM =
      Reply.refuse(Problem.OVERLOADED, "Too much is being written and answered here at once");

  private final Parts parts;
  private final Intake intake;
  private final KeyLifetime keys;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Runner runner;
  private final Predicate<String> isBlocked;
  private final Consumer<Ruling.Verdict> followUps;

  /** Those that wait for a look-up, by their deadlines. */
  private final Set<Pending> waiting = new LinkedHashSet<>();

  /**
   * By how much what was read, written, replaced or answered since the last drain exceeds what was
   * sent in.
   */
  private final QuotaMeter growth = new QuotaMeter();

  /**
   * Half of what was sent in and has been recorded since then. The host feeds far less for each
   * drain, but writes that have waited for a look-up or for a new leader's start run all at once.
   */
  private final QuotaMeter inputs = new QuotaMeter();

  private final class Pending {
    final Consumer<Reply> client;
    final long arrivedAt;
    long deadline;
    boolean hasWaited;
    final Origin.Request origin;
    final Intake.Arrival arrival;
    final Runner.Task task;
    final Lookups.Reader reader = lookups.new Reader(now -> attempt(this, now));

    Pending(
        Consumer<Reply> client,
        long now,
        Origin.Request origin,
        Intake.Arrival arrival,
        Runner.Task task) {
      this.arrival = arrival;
      this.client = client;
      arrivedAt = now;
      deadline = now + PATIENCE_MICROS;
      this.origin = origin;
      this.task = task;
    }
  }

  public Requests(
      Parts parts,
      Repairs repairs,
      Lookups lookups,
      Runner runner,
      Predicate<String> isBlocked,
      Consumer<Ruling.Verdict> followUps) {
    this.parts = parts;
    this.intake = new Intake(parts);
    this.keys = new KeyLifetime(parts.staging(), parts.clock(), parts.settings().retention());
    this.repairs = repairs;
    this.lookups = lookups;
    this.runner = runner;
    this.isBlocked = isBlocked;
    this.followUps = followUps;
  }

  /** It runs {@code again} if it may have run before, in a history that is lost. */
  public void submit(long ticket, Command.Write write, boolean again, long now) {
    submit(write, again, reply -> parts.post().respond(ticket, reply), now);
  }

  /** For one that has run before, in a history that is lost. */
  void submitAgain(Command.Write write, Consumer<Reply> client, long now) {
    submit(write, true, client, now);
  }

  private void submit(Command.Write write, boolean again, Consumer<Reply> client, long now) {
    var arrival = Intake.Arrival.of(write);
    Origin.Request origin = arrival.origin();
    Runner.Task task = null;
    try {
      task = intake.prepare(origin, arrival, now);
      requireRoom();
    } catch (Refusal e) {
      // What was once accepted keeps its answer, even if a deployment has since changed the rules.
      Reply first = growth.isFull() ? NO_ROOM : firstAnswer(origin, arrival, task, now);
      client.accept(Objects.requireNonNullElse(first, e.refusal()));
      return;
    }
    write.receipts().forEach(receipt -> parts.clock().advance(receipt.clock()));
    ActionId sender = origin.sender();
    if (sender != null) {
      parts.clock().advance(sender.position().clock());
    }
    attempt(new Pending(client, now, origin, arrival, again ? task.onceMore() : task), now);
  }

  private void requireRoom() {
    if (waiting.size() >= MAX_WAITING) {
      throw new Refusal(Problem.OVERLOADED, "Too many requests are waiting for look-ups");
    }
  }

  /**
   * Everything is checked again after each wait, when a twin may have run or a revocation arrived.
   */
  private void attempt(Pending request, long now) {
    Reply reply =
        growth.isFull() ? NO_ROOM : firstAnswer(request.origin, request.arrival, request.task, now);
    if (reply == null
        && (isBlocked.test(request.origin.principal())
            || request.origin.via().stream().anyMatch(isBlocked))) {
      reply = new Caller(request.origin.principal(), request.origin.via()).revoked();
    }
    if (reply == null) {
      reply =
          switch (run(request, now)) {
            case Runner.Committed(Action action) -> {
              askIfStale(action, request.task);
              yield answer(action, request.arrival, request.task, false);
            }
            case Runner.Refused refused -> Reply.refuse(refused.problem(), refused.detail());
            case Runner.Fetching _ -> null;
          };
    }
    if (reply == null) {
      if (now - request.arrivedAt < ROUNDS_MICROS) {
        request.deadline = now + PATIENCE_MICROS;
        waiting.remove(request);
      }
      waiting.add(request);
      request.hasWaited = true;
    } else {
      request.reader.abandon();
      if (request.hasWaited) { // The first hash of an object takes a call into the JVM.
        waiting.remove(request);
      }
      request.client.accept(reply);
    }
  }

  /** The question commits with the write. */
  private void askIfStale(Action action, Runner.Task task) {
    for (Receipt read : task.receipts()) {
      if (read.isOvertaken() && action.run().isDone() && !action.run().changesNothing()) {
        String why =
            "Its task had read %s before a repair. It was told, but may be several conversations"
                .formatted(
                    parts.catalog().ofPartition(read.partition()).cellName(read.row().table(), 0));
        followUps.accept(
            Ruling.Verdict.askIfStale(new ActionId(parts.id(), action.position()), why));
        return;
      }
    }
  }

  private Runner.Outcome run(Pending request, long now) {
    Staging staging = parts.staging();
    long recorded = -staging.recordedBytes();
    long rewritten = -staging.rewrittenBytes();
    Runner.Outcome outcome = runner.run(request.task, request.reader, now);
    growth.endIf(parts.settings().overtime().get() == Overtime.ALL);
    recorded += staging.recordedBytes();
    rewritten += staging.rewrittenBytes();
    inputs.add(Math.min(recorded, request.task.input().length()) / 2);
    growth.endIf(inputs.isFull());
    // An input is in the record twice if it is also written.
    growth.add(Math.max(rewritten, recorded - 2L * request.task.input().length()));
    return outcome;
  }

  private @Nullable Reply firstAnswer(
      Origin.Request request, Intake.Arrival arrival, Runner.@Nullable Task task, long now) {
    String key = request.idempotencyKey();
    Action first =
        key.isEmpty()
            ? null
            : Repeats.first(parts.history(), request.principal(), key, keys.liveAfter(now));
    String asSent = arrival.write().idempotencyKey();
    if (first == null && !asSent.equals(key)) {
      // Records from before 0.5.0 have their keys' quotes.
      first = Repeats.first(parts.history(), request.principal(), asSent, keys.liveAfter(now));
    }
    if (first == null && task != null && !key.isEmpty() && parts.erased().any()) {
      first = Repeats.erased(parts, arrival, task);
    }
    if (first == null) {
      return null;
    }
    return Repeats.isRepeat(first, arrival, task)
        ? answer(first, arrival, task, true)
        : Reply.refuse(Problem.KEY_REUSED, "This idempotency key was used for a different request");
  }

  /** A repeated answer may have been overtaken by a repair, so its receipt is always checked. */
  private Reply answer(
      Action action, Intake.Arrival arrival, Runner.@Nullable Task task, boolean repeated) {
    Run run = action.run();
    growth.add(repeated ? run.answer().length() : 0);
    var id = new ActionId(parts.id(), action.position());
    boolean answers =
        task != null && task.program() instanceof Program.Handled<?> it && it.handler().answers();
    if (run.isDone() && run.answer().isEmpty() && !arrival.isQuery() && !answers) {
      return new Reply.Done(id, "", null);
    }
    var receipt =
        new Receipt(
            parts.id(),
            RowRef.answerOf(action.position()),
            action.position().clock(),
            Cells.bit(1),
            run.answerCells(),
            repairs.standing().lastDone(),
            repeated,
            parts.coverage().leaderOf(parts.id()),
            parts.staging().coveringBatch());
    if (!run.isDone()) {
      return new Reply.Refused(
              run.status() == Run.Status.REJECTED ? Problem.REJECTED : Problem.HANDLER_FAILED,
              run.answer(),
              id)
          .withReceipt(Json.write(receipt));
    }
    return new Reply.Done(id, run.answer(), receipt);
  }

  public void drained() {
    growth.drained();
    inputs.drained();
  }

  /** Gives up on requests whose look-ups have had no answer. */
  public void tick(long now) {
    keys.tick(now);
    giveUpThoseDueBy(now);
  }

  /** Gives up on all requests that wait for a look-up. */
  public void giveUpAll() {
    giveUpThoseDueBy(Long.MAX_VALUE);
  }

  private void giveUpThoseDueBy(long micros) {
    for (var oldest = waiting.iterator(); oldest.hasNext(); ) {
      Pending request = oldest.next();
      if (request.deadline > micros) {
        return;
      }
      oldest.remove();
      request.reader.abandon();
      request.client.accept(
          Reply.refuse(
              Problem.UNAVAILABLE, "A partition that this request reads has not answered"));
    }
  }
}
