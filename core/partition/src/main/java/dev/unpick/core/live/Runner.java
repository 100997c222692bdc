package dev.unpick.core.live;

import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.exec.Watched;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.LateCalls;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Reruns;
import dev.unpick.core.recovery.SentCalls;
import dev.unpick.core.repair.Admission;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Position;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one action now and, if nothing is in its way, adds it to the open batch. */
public final class Runner {
  /** With this many packets waiting for a partition, requests that would call it are refused. */
  private static final long MAX_BACKLOG_PACKETS = 500_000;

  /** How often an action runs again at once, because it has had wrong rows switched. */
  private static final int MAX_RERUNS = 4;

  static final Refused NO_TURN =
      new Refused(Problem.OVERLOADED, "This node is saving another large action");

  private static final Refused MAY_BE_ERASED =
      new Refused(
          Problem.FORBIDDEN,
          "Its key has been erased, and history was lost since, so this may repeat a request from"
              + " before the erasure. If it is new, send it with a dated idempotency key, or none");

  private final Parts parts;
  private final Repairs repairs;
  private final Outbox outbox;
  private final LookAhead lookAhead;
  private final Citations citations;

  /**
   * An action that is yet to run.
   *
   * @param program null for a call that was withdrawn. Its input is then the one that was sent
   * @param amended it is a call with an amendment that is not final yet
   * @param again see {@link Delivery#again}
   * @param late see {@link Delivery#late}
   * @param era that of the action that has led to it, or of the transaction that it records
   */
  record Task(
      Origin origin,
      String key,
      String handler,
      int version,
      String input,
      @Nullable Program program,
      List<Receipt> receipts,
      boolean amended,
      boolean again,
      boolean late,
      long payer,
      int account,
      Era era) {
    Task(
        Origin origin,
        String key,
        String handler,
        int version,
        String input,
        Program program,
        List<Receipt> receipts) {
      this(
          origin,
          key,
          handler,
          version,
          input,
          program,
          receipts,
          false,
          false,
          false,
          0,
          0,
          Era.UNRECORDED);
    }

    Task onceMore() {
      return new Task(
          origin, key, handler, version, input, program, receipts, amended, true, late, payer,
          account, era);
    }

    Task belated() {
      return new Task(
          origin, key, handler, version, input, program, receipts, amended, again, true, payer,
          account, era);
    }

    Task postedAs(Command.Posting posting) {
      return new Task(
          origin,
          key,
          handler,
          version,
          input,
          program,
          receipts,
          amended,
          again,
          late,
          posting.payer(),
          account,
          posting.era());
    }

    Task in(Era other) {
      return new Task(
          origin, key, handler, version, input, program, receipts, amended, again, late, payer,
          account, other);
    }

    Task running(Program other) {
      return new Task(
          origin, key, handler, version, input, other, receipts, amended, again, late, payer,
          account, era);
    }
  }

  sealed interface Outcome {}

  record Committed(Action action) implements Outcome {}

  record Refused(Problem problem, String detail) implements Outcome {}

  /** Its reader resumes it. */
  record Fetching() implements Outcome {}

  public Runner(Parts parts, Repairs repairs, Lookups lookups, LookAhead lookAhead, Outbox outbox) {
    this.lookAhead = lookAhead;
    this.parts = parts;
    this.repairs = repairs;
    this.outbox = outbox;
    citations = new Citations(parts, lookups);
  }

  Outcome run(Task task, Lookups.Reader reader, long now) {
    return runAt(task, reader, now, now);
  }

  /** The action is dated no earlier than {@code micros}, and after the one before it. */
  Outcome runAt(Task task, Lookups.Reader reader, long micros, long now) {
    try {
      return run(task, reader, MAX_RERUNS, micros, now);
    } finally {
      parts.serials().endPeeking();
    }
  }

  private Outcome run(Task task, Lookups.Reader reader, int reruns, long micros, long now) {
    if (task.program instanceof Program.Handled<?> handled
        && !handled.release().equals(parts.code().active())
        && !isStillItsTaker(task, handled)) {
      return new Refused(Problem.UNAVAILABLE, "New code became active while it waited. Try again");
    }
    if (task.program instanceof Program.Handled<?> handled
        && handled.handler().body() instanceof Watched code
        && code.bar().defers(task.input, now)) {
      return new Refused(
          Problem.UNAVAILABLE, "Its handler is being checked for a cache. Try again");
    }
    Position cause = task.origin.cause();
    boolean isDated =
        task.era.isRecorded() && task.origin instanceof Origin.Request it && it.isReported();
    Era era =
        cause != null
            ? task.era.orThatOf(cause)
            : isDated ? task.era : parts.erased().eras().current();
    if (parts.erased().holdsUp(task.key, era) && !(task.program instanceof Program.Erase)) {
      return new Refused(Problem.UNAVAILABLE, "Its key is being erased. Try again");
    }
    if (task.again
        && task.origin instanceof Origin.Request request
        && cause == null
        && task.program != null
        && !task.program.isReadOnly()
        && parts.erased().mayUndoAnErasure(task.key, request.idempotencyKey())) {
      return MAY_BE_ERASED;
    }
    var position = parts.history().positionAt(parts.clock().tick(now));
    var header =
        parts
            .erased()
            .placed(
                new Action(
                    position,
                    parts.timestamps().next(micros),
                    task.origin,
                    task.key,
                    task.handler,
                    task.version,
                    Run.CANCELLED,
                    era,
                    false));
    reader.beginAttempt();
    var live = new LiveSource(parts, reader);
    Run run;
    try {
      run = execute(task, header, live);
      run.reads().remotes().forEach(reader::watch);
      if (run.isDone() && !task.receipts.isEmpty()) {
        List<Reads.Remote> cited = citations.check(task.receipts, run, reader);
        if (cited == null) {
          return refuse(Problem.STALE_RECEIPT);
        }
        run = run.withReads(run.input(), run.reads().citing(cited));
      }
    } catch (Suspended e) {
      if (live.lacksTurn()) {
        return reader.isWaiting() ? new Fetching() : NO_TURN;
      }
      lookAhead.follow(task.handler, live, reader, ahead -> execute(task, header, ahead));
      return new Fetching();
    }
    if (reader.isWaiting()) {
      return new Fetching();
    }
    if (!parts.serials().mayIssue(run.serials(), reader.hasAwaitedCommit)) {
      reader.awaitCommit();
      return new Fetching();
    }
    reader.hasAwaitedCommit = false;
    if (header.isReported() && !run.isDone()) {
      // Recorded as failed, it would have no effect to void, and would never be undone.
      throw new Refusal(
          Problem.HANDLER_FAILED, "A transaction cannot be recorded: " + run.answer());
    }
    Admission admission =
        repairs.admit(
            header,
            run,
            source -> execute(task, header, source),
            read -> suspicions(read, reader),
            task.amended,
            now);
    if (admission.equals(Admission.OVERTAKEN) && reruns > 0) {
      return run(task, reader, reruns - 1, micros, now);
    }
    if (admission.refusal() != null) {
      return refuse(admission.refusal());
    }
    // A fact keeps its results anyway. A replay would not know that effects may have left before.
    if (admission.isLeftToReplay()
        && task.program != null
        && !task.program.isFact()
        && !task.again) {
      Action left = commit(header, Run.LEFT_TO_REPLAY.withReads(task.input, Reads.NONE), task);
      admission.replay(left);
      return new Committed(left);
    }
    for (Call call : task.origin instanceof Origin.Request ? run.calls() : List.<Call>of()) {
      int target = parts.catalog().targetOf(call);
      // Calls share one line, so those who make many at once wait first for a receiver that lags.
      long weight = parts.calls().isTaking(target, now) ? run.calls().size() : 1;
      if (weight * parts.calls().backlogTo(target) > MAX_BACKLOG_PACKETS) {
        return new Refused(Problem.OVERLOADED, "Too many calls are waiting for " + call.service());
      }
    }
    if (run.isDone() && live.wasLarge() && !parts.settings().largeTurn().getAsBoolean()) {
      return NO_TURN;
    }
    if (task.program instanceof Program.Handled<?> it
        && !it.release().equals(parts.code().active())) {
      parts.flows().runsCodeOf(it.release(), position.clock());
    }
    Action action = commit(header, run, task);
    admission.committed(action);
    // An effect that the outbox has never heard of counts as sent.
    if (!run.effects().isEmpty() && !action.isReported()) {
      outbox.requested(action, task.payer, task.late, now);
      if (task.again) {
        outbox.mayHaveLeft(action, now);
      }
    }
    return new Committed(action);
  }

  /** A posting may run a version that has left the jar. */
  private boolean isStillItsTaker(Task task, Program.Handled<?> handled) {
    Program.Handled<?> taker =
        task.origin instanceof Origin.Request request && request.isPosting()
            ? parts.code().forPosting(task.handler, task.input, 0)
            : null;
    return taker != null && taker.release().equals(handled.release());
  }

  private Run execute(Task task, Action header, Source source) {
    return task.program == null
        ? Run.CANCELLED.withReads(task.input, Reads.NONE)
        : parts.executor().run(header, task.input, task.program, source);
  }

  private static Refused refuse(Problem problem) {
    return new Refused(
        problem,
        problem == Problem.STALE_RECEIPT
            ? "A repair has changed what a cited receipt read. Read again"
            : "It reads a value that is being repaired. Try again shortly");
  }

  private static List<Frame.Suspicion> suspicions(Reads.Remote read, Lookups.Reader reader) {
    Frame.Fetched fetched = reader.get(Citations.addressOf(read));
    return fetched == null ? List.of() : fetched.suspicions();
  }

  private Action commit(Action header, Run run, Task task) {
    var writes = new ArrayList<Write>(run.writes().size());
    for (Write write : run.writes()) {
      writes.add(
          write.withBefore(parts.rows().get(write.row()).only(write.setMask() | write.addMask())));
    }
    run.serials().forEach(serial -> parts.serials().issue(serial.sequence()));
    for (Call call : run.calls()) {
      int account =
          task.origin instanceof Origin.Request request
              ? Delivery.accountOf(request.principal())
              : task.account;
      parts
          .calls()
          .send(
              parts.catalog().targetOf(call),
              SentCalls.deliveryOf(parts, header, call)
                  .againIf(task.again)
                  .lateIf(task.late)
                  .chargedTo(task.payer)
                  .onAccount(account));
    }
    Action action = header.with(run.withWrites(writes));
    parts.history().append(action);
    writes.forEach(parts.rows()::apply);
    parts.flows().ran(action);
    parts.tail().ran(action);
    if (task.again) {
      Reruns.note(parts, action);
    }
    LateCalls.note(parts, action);
    return action;
  }
}
