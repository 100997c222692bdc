package dev.unpick.core.live;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.attach.Aftermath;
import dev.unpick.core.attach.Baselines;
import dev.unpick.core.attach.ExpiringTables;
import dev.unpick.core.attach.HeldQuestions;
import dev.unpick.core.attach.RuleCheck;
import dev.unpick.core.attach.SentRows;
import dev.unpick.core.attach.Traces;
import dev.unpick.core.attach.UnexplainedWrites;
import dev.unpick.core.attach.UntriedSums;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes an attached database's transactions into actions. They have happened, so none is refused
 * for good: each gets its own principal and time.
 */
final class Recorder {
  private final Parts parts;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Runner runner;
  private final Outbox outbox;
  private final Consumer<Ruling.Verdict> followUps;
  private final LongPredicate isBehind;
  private final HeldQuestions held;
  private final UntriedSums untried;
  final Traces traces;
  final RuleCheck rules;
  final SentRows sent;
  final UnexplainedWrites unexplained;

  /** The predicate is {@link Reported#isBehind}. */
  Recorder(
      Parts parts,
      Repairs repairs,
      Lookups lookups,
      Runner runner,
      Outbox outbox,
      Consumer<Ruling.Verdict> followUps,
      ExpiringTables expiring,
      LongPredicate isBehind) {
    this.parts = parts;
    this.repairs = repairs;
    this.lookups = lookups;
    this.runner = runner;
    this.outbox = outbox;
    this.followUps = followUps;
    this.isBehind = isBehind;
    traces = new Traces(parts.service().name(), parts.staging(), expiring);
    rules = new RuleCheck(parts, traces, expiring);
    unexplained = new UnexplainedWrites(parts, expiring);
    untried = new UntriedSums(parts, traces, expiring);
    sent = new SentRows(parts.service().name(), parts.staging(), expiring);
    held = new HeldQuestions(parts);
  }

  void tick(long journal, long now) {
    held.tick();
    sent.tick(
        question ->
            ask(Transaction.notice(journal, question, List.of()), now, now)
                instanceof Runner.Committed);
  }

  private Runner.Outcome ask(Transaction notice, long micros, long now) {
    var origin = Origin.Request.reported(Attached.PRINCIPAL, List.of());
    Runner.Task task = task(origin, Attached.TRANSACTION, notice, List.of());
    Runner.Outcome outcome = run(task, micros, lookups.new Reader(_ -> {}), now);
    if (outcome instanceof Runner.Committed(Action action)) {
      parts.listings().askLive(action.position());
    }
    return outcome;
  }

  /** Records what some entries are the first to show. Returns what has stopped it, or null. */
  Runner.@Nullable Outcome prepare(
      List<Sync.Entry> entries, List<Shape> tables, Lookups.Reader reader, long now) {
    List<RowChange> unknown = Baselines.unknownIn(entries, parts.rows());
    if (entries.isEmpty() || (unknown.isEmpty() && tables.isEmpty())) {
      return null;
    }
    var baseline = new Attached.Baseline(Attached.KEY, tables, unknown);
    var origin = Origin.Request.reported(Attached.PRINCIPAL, List.of());
    Runner.Task task = task(origin, Attached.BASELINE, baseline, List.of());
    Runner.Outcome outcome = run(task, entries.getFirst().micros() - 1, reader, now);
    return outcome instanceof Runner.Committed ? null : outcome;
  }

  /** The same for one entry of a report. An undo is no action, and only leaves its traces. */
  Runner.@Nullable Outcome record(
      Sync.Entry entry, Command.Report report, Lookups.Reader reader, long now) {
    boolean followed = !Aftermath.isLostUndo(entry);
    if (!entry.principal().isEmpty()) {
      var recording = new Recording(entry, report, reader, now);
      Runner.Outcome outcome = recording.record();
      if (!(outcome instanceof Runner.Committed)) {
        return outcome;
      }
      followed = recording.followed;
    } else {
      for (UntriedSums.Notice notice : untried.follow(entry, repairs.standing().lastDone(), now)) {
        var input = Transaction.notice(report.sync().journal(), notice.question(), notice.rows());
        Runner.Outcome outcome = ask(input, entry.micros(), now);
        if (!(outcome instanceof Runner.Committed)) {
          return outcome;
        }
        untried.asked(notice);
      }
    }
    rules.follow(entry, followed, repairs.standing().horizon());
    return null;
  }

  /** Makes the action of one transaction. */
  private final class Recording {
    private final Sync.Entry entry;
    private final Command.Report report;
    private final Lookups.Reader reader;
    private final long now;
    private final RuleCheck.Checked checked;

    /** Whether the action has the transaction's rows. */
    boolean followed = true;

    Recording(Sync.Entry entry, Command.Report report, Lookups.Reader reader, long now) {
      this.entry = entry;
      this.report = report;
      this.reader = reader;
      this.now = now;
      checked = rules.check(entry, repairs.standing().horizon());
    }

    Runner.Outcome record() {
      List<Receipt> cited = report.receipts().getOrDefault(entry.number(), List.of());
      long lifetime = Limits.RECEIPT_LIFETIME.toNanos() / 1000;
      boolean valid =
          cited.stream()
              .allMatch(
                  receipt ->
                      Math.max(now, parts.clock().read()) - receipt.clock() <= lifetime
                          && parts.catalog().hasTable(receipt.partition(), receipt.row().table()));
      Objection suspect =
          checked.suspect() != null
              ? checked.suspect()
              : traces.relapse(entry, repairs.standing().horizon());
      suspect = suspect != null ? suspect : untried.straddle(entry, checked.ruled());
      boolean mayWait = suspect == null && valid && rules.metOnlyLostUndos(entry);
      Runner.Outcome outcome = valid ? attempt(cited, suspect) : null;
      if (outcome == null
          || (outcome instanceof Runner.Refused it && it.problem() == Problem.STALE_RECEIPT)) {
        String why =
            "It cited a receipt that a repair had overtaken, or that was too old or not valid";
        outcome = attempt(List.of(), new Objection("", why));
        mayWait = false;
      }
      if (outcome instanceof Runner.Committed(Action action)) {
        var id = new ActionId(parts.id(), action.position());
        raise(action, mayWait && followed);
        sendValues(action);
        unexplained.add(action, entry.micros(), checked.ruled());
        untried.add(entry, id, checked.ruled(), now);
        if (!action.run().calls().isEmpty()) {
          sent.add(report.sync().journal(), entry.number(), id, checked.ruled().sends(), now);
        }
        if (hasSlipped(action)) {
          followUps.accept(Ruling.Verdict.retry(id));
        }
      }
      return outcome;
    }

    private void raise(Action action, boolean mayWait) {
      Objection question = Objection.of(action, action.run());
      if (question != null && mayWait && !question.subject().contains(Objection.UNSENT)) {
        held.add(action.position());
      } else if (question != null) {
        parts.listings().askLive(action.position());
      }
    }

    /** Its other effects stand for what the database has done already. */
    private void sendValues(Action action) {
      for (Run.Effect effect : action.run().effects()) {
        if (effect.name().equals(Attached.VALUES)) {
          Run run = action.run();
          var alone =
              new Run(
                  run.status(),
                  run.input(),
                  run.answer(),
                  run.reads(),
                  run.writes(),
                  run.calls(),
                  List.of(effect),
                  run.serials());
          outbox.requested(action.with(alone), 0, false, now);
        }
      }
    }

    /** Whether a repair has looked for it in vain, as after a failover that lost the block. */
    private boolean hasSlipped(Action action) {
      Revocations revocations = parts.revocations().current();
      return revocations.revokes(parts.service().name(), action)
          || (repairs.isOpen() && isBlocked() && !isBehind.test(parts.revocations().version()));
    }

    /** If its calls are what fails, the report is refused, and they wait until they can be made. */
    private Runner.Outcome attempt(List<Receipt> cited, @Nullable Objection suspect) {
      try {
        followed = true;
        return attempt(traces.withParents(entry), checked.ruled(), cited, suspect);
      } catch (Refusal e) {
        if (e.problem() != Problem.HANDLER_FAILED) {
          throw e;
        }
        followed = false;
        // The database's journal has its rows, so it can be undone all the same.
        var why = new Objection("", "Its rows could not be followed. " + e.getMessage());
        return attempt(List.of(), checked.ruled().with(List.of()), cited, why);
      }
    }

    private Runner.Outcome attempt(
        List<RowChange> rows, Ruled ruled, List<Receipt> cited, @Nullable Objection suspect) {
      var input =
          new Transaction(
              Attached.KEY,
              report.sync().journal(),
              entry.number(),
              entry.xid(),
              entry.part(),
              entry.last(),
              rows,
              suspect,
              null,
              null,
              ruled);
      var origin = Origin.Request.reported(entry.principal(), entry.via(), entry.micros() - now);
      Runner.Task task = task(origin, Attached.TRANSACTION, input, cited);
      if (!ruled.sends().isEmpty()) {
        task = entry.again() != null ? task.onceMore() : task;
        task = mayBeWithdrawn() ? task.belated() : task;
        task = task.in(parts.erased().eras().ofTransaction(entry, ruled.sentValues(), now));
      }
      return run(task, entry.micros(), reader, now);
    }

    /**
     * Whether its rows may have waited in the database while somebody was revoked. What their calls
     * send outside then waits for the drafts, as it would if it had waited in the outbox.
     */
    private boolean mayBeWithdrawn() {
      return isBlocked() || report.sync().enforced() != parts.revocations().version();
    }

    private boolean isBlocked() {
      return new Caller(entry.principal(), entry.via())
          .isAmong(parts.revocations().current()::isBlocked);
    }
  }

  private Runner.Outcome run(Runner.Task task, long micros, Lookups.Reader reader, long now) {
    return runner.runAt(task, reader, Math.min(micros, now), now);
  }

  private Runner.Task task(Origin origin, String name, Record input, List<Receipt> cited) {
    String json = Json.write(input);
    return parts
        .deployments()
        .inActive(
            release -> {
              Handler<?> handler = requireNonNull(release.ofPartition(parts.id()).latest(name));
              var program = parts.executor().bind(release, handler, json);
              return new Runner.Task(
                  origin, Attached.KEY, name, handler.version(), json, program, cited);
            });
  }
}
