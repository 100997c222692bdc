package dev.unpick.core.live;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.core.attach.Aftermath;
import dev.unpick.core.attach.Baselines;
import dev.unpick.core.attach.ConfirmedUndos;
import dev.unpick.core.attach.ExpiringTables;
import dev.unpick.core.attach.HeldQuestions;
import dev.unpick.core.attach.JournalPlaces;
import dev.unpick.core.attach.Lag;
import dev.unpick.core.attach.RuleCheck;
import dev.unpick.core.attach.SentRows;
import dev.unpick.core.attach.StepQueue;
import dev.unpick.core.attach.Traces;
import dev.unpick.core.attach.UnexplainedWrites;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.question.ListEntry;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Exposure;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Handler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records what an attached database's adapter reports. The transactions have happened, so none is
 * refused for good: each becomes an action of its own principal and time, in the journal's order.
 */
public final class Reported {
  /** For the partitions whose receipts an entry cites. */
  private static final long PATIENCE_MICROS = 2_000_000;

  /** The values of the transactions whose undos one answer hands out are noted in one batch. */
  private static final int UNDONE_CHARS = 4 << 20;

  /** See {@link Sync} and {@link Synced} for the parts. The journal is 0 before the first. */
  private record Progress(
      long journal,
      long number,
      long micros,
      long enforced,
      boolean detached,
      @Nullable Long claim,
      Sync.@Nullable Mark reached) {
    Progress after(Sync.Entry entry) {
      return new Progress(
          journal, entry.number(), entry.micros(), enforced, detached, claim, reached);
    }
  }

  private final Parts parts;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Runner runner;
  private final Consumer<Ruling.Verdict> followUps;
  private final Register<Progress> stored;
  private final Traces traces;
  private final StepQueue steps;
  private final RuleCheck rules;
  private final SentRows sent;
  private final UnexplainedWrites unexplained;
  private final Outbox outbox;
  private final ExpiringTables expiring;
  private final ConfirmedUndos confirmed;
  private final Aftermath aftermath;
  private final HeldQuestions held;
  private final Lag lag;
  private @Nullable Pending pending;

  private final class Pending {
    final long ticket;
    final Command.Report report;
    final long deadline;
    final Lookups.Reader reader = lookups.new Reader(now -> proceed(this, now));

    Pending(long ticket, Command.Report report, long now) {
      this.ticket = ticket;
      this.report = report;
      deadline = now + PATIENCE_MICROS;
    }
  }

  public Reported(
      Parts parts,
      Repairs repairs,
      Lookups lookups,
      Runner runner,
      Outbox outbox,
      Consumer<Ruling.Verdict> followUps) {
    this.parts = parts;
    this.repairs = repairs;
    this.lookups = lookups;
    this.runner = runner;
    this.followUps = followUps;
    var none = new Progress(0, 0, 0, 0, false, null, null);
    stored =
        parts
            .staging()
            .register(Spaces.ATTACHED, Tables.Attached.REPORTED, Codec.json(Progress.class), none);
    expiring = new ExpiringTables(parts.staging());
    traces = new Traces(parts.service().name(), parts.staging(), expiring);
    this.outbox = outbox;
    rules = new RuleCheck(parts, traces, expiring);
    unexplained = new UnexplainedWrites(parts, expiring);
    sent = new SentRows(parts.service().name(), parts.staging(), expiring);
    confirmed = new ConfirmedUndos(parts, outbox, expiring);
    aftermath = new Aftermath(parts);
    held = new HeldQuestions(parts);
    steps = new StepQueue(outbox);
    lag = new Lag(parts.staging());
  }

  /** The last transaction that a store has of a journal. Null if it records another, or none. */
  public static Sync.@Nullable Mark lastOf(long journal, Store store) {
    byte[] held = store.get(Spaces.ATTACHED, new byte[] {Tables.Attached.REPORTED});
    Progress at = held == null ? null : Codec.json(Progress.class).decode(held);
    return at == null || at.journal != journal ? null : new Sync.Mark(at.number, at.micros);
  }

  public void dispatch(Attempt attempt) {
    steps.add(attempt);
  }

  /**
   * Whether the database may still hold work of a revoked principal that is not recorded here. No
   * repair may begin until then, so to the coordinator this is a slow partition.
   */
  public boolean isBehind(long revocations) {
    return !stored.get().detached && stored.get().enforced < revocations;
  }

  /** Whether work that read a wrong value before its undo may have yet to be recorded or listed. */
  public boolean trailsItsUndos() {
    return lacksEntriesOfUndos() || unexplained.isSearching();
  }

  private boolean lacksEntriesOfUndos() {
    Progress at = stored.get();
    return rules.isInUse() && !at.detached && at.reached != null && at.number < at.reached.number();
  }

  public void submit(long ticket, Command.Report report, long now) {
    if (report.adapter().isAmong(parts.revocations().current()::isBlocked)) {
      parts
          .post()
          .respond(
              ticket, Reply.refuse(Problem.REVOKED, report.adapter().principal() + " is revoked"));
      return;
    }
    Sync sync = report.sync();
    if (sync.journal() == Sync.NO_JOURNAL && !sync.detach()) {
      parts.post().respond(ticket, state(Sync.asking(Sync.NO_JOURNAL), now));
      return;
    }
    if (sync.lostAfter() != null) {
      sent.lostAfter(sync.journal(), sync.lostAfter());
      parts.post().respond(ticket, state(sync, now));
      return;
    }
    if (pending != null) {
      answer(pending, null, now);
    }
    Progress was = stored.get();
    if (was.journal != sync.journal() && !sync.detach()) {
      if (was.journal != 0 && !was.detached) {
        String why =
            parts.service().name()
                + " has recorded another database, or an earlier installation in this one. Run"
                + " `unpick attach remove` for that first";
        parts.post().respond(ticket, Reply.refuse(Problem.CONFLICT, why));
        return;
      }
      was = new Progress(sync.journal(), 0, 0, 0, false, was.claim, null);
    }
    aftermath.hear(sync, was.reached);
    long enforced =
        Math.max(was.enforced, Math.min(sync.enforced(), parts.revocations().version()));
    boolean detached = sync.detach() || (was.detached && !sync.anew());
    Sync.Mark reached = sync.reached() != null ? sync.reached() : was.reached;
    var next =
        new Progress(was.journal, was.number, was.micros, enforced, detached, claim(now), reached);

    if (!next.equals(stored.get())) {
      stored.set(next);
    }
    lag.note(sync, now);
    if (sync.anew()) {
      steps.giveUpOnFetched(now);
    }
    for (Exposure exposure : sync.exposures()) {
      var wrong =
          new TimeRange(
              exposure.sinceMicros(), Math.max(exposure.sinceMicros() + 1, exposure.untilMicros()));
      parts
          .questions()
          .put(
              exposure.question(parts.service().name()),
              new ListEntry.Exposed(new ListEntry.Note(null, exposure.note()), wrong));
      if (rules.isInUse()) {
        unexplained.search(exposure);
      }
    }
    for (Sync.Ended ended : sync.outcomes()) {
      steps.end(ended, now);
      if (ended.undo() != null && reached != null) {
        confirmed.add(ended.undo(), reached, now);
      }
    }
    pending = new Pending(ticket, report, now);
    proceed(pending, now);
  }

  public void tick(long now) {
    steps.tick(now);
    aftermath.tick();
    held.tick();
    if (!lacksEntriesOfUndos()) {
      unexplained.tick();
    }
    sent.tick(question -> ask(question, now));
    expiring.tick(repairs.standing().horizon());
    if (pending != null && pending.deadline < now) {
      answer(pending, null, now);
    }
  }

  private boolean ask(Objection question, long now) {
    var origin = Origin.Request.reported(Attached.PRINCIPAL, List.of());
    var notice = Transaction.notice(stored.get().journal, question);
    Runner.Task task = task(origin, Attached.TRANSACTION, notice, List.of());
    if (run(task, now, lookups.new Reader(_ -> {}), now)
        instanceof Runner.Committed(Action action)) {
      parts.listings().askLive(action.position());
      return true;
    }
    return false;
  }

  /** Records as much as it can. The adapter sends the rest again. */
  private void proceed(Pending request, long now) {
    try {
      Runner.Outcome obstacle = recordAll(request, now);
      if (!(obstacle instanceof Runner.Fetching)) {
        answer(request, null, now);
      }
    } catch (Refusal e) {
      answer(request, e.refusal(), now);
    }
  }

  /** Returns what has stopped it, if anything has. */
  private Runner.@Nullable Outcome recordAll(Pending request, long now) {
    Sync sync = request.report.sync();
    List<Sync.Entry> fresh =
        sync.entries().stream()
            .filter(entry -> entry.number() > stored.get().number)
            .takeWhile(entry -> isDue(entry, now))
            .toList();
    List<RowChange> unknown = Baselines.unknownIn(fresh, parts.rows());
    if (!fresh.isEmpty() && !(unknown.isEmpty() && sync.tables().isEmpty())) {
      var baseline = new Attached.Baseline(Attached.KEY, sync.tables(), unknown);
      var origin = Origin.Request.reported(Attached.PRINCIPAL, List.of());
      Runner.Outcome outcome =
          run(
              task(origin, Attached.BASELINE, baseline, List.of()),
              fresh.getFirst().micros() - 1,
              request.reader,
              now);
      if (!(outcome instanceof Runner.Committed)) {
        return outcome;
      }
    }
    for (Sync.Entry entry : fresh) {
      Progress was = stored.get();
      if (entry.number() != was.number + 1) {
        return null;
      }
      boolean followed = !aftermath.isLostUndo(entry);
      if (!entry.principal().isEmpty()) {
        var recording = new Recording(entry, request, now);
        Runner.Outcome outcome = recording.record();
        if (!(outcome instanceof Runner.Committed)) {
          return outcome;
        }
        followed = recording.followed;
      }
      rules.follow(entry, followed, repairs.standing().horizon());
      aftermath.follow(entry);
      stored.set(was.after(entry));
    }
    return null;
  }

  /**
   * No action is dated ahead of the clock, so an entry waits for its time, unless that is wrong.
   */
  private boolean isDue(Sync.Entry entry, long now) {
    if (entry.micros() - now > Timestamps.MAX_SKEW_MICROS) {
      parts.timestamps().noteCutBack(parts.clock().read());
      return true;
    }
    return entry.micros() <= now;
  }

  /** Makes the action of one transaction. */
  private final class Recording {
    private final Sync.Entry entry;
    private final Pending request;
    private final long now;
    private final RuleCheck.Checked checked;

    /** Whether the action has the transaction's rows. */
    boolean followed = true;

    Recording(Sync.Entry entry, Pending request, long now) {
      this.entry = entry;
      this.request = request;
      this.now = now;
      checked = rules.check(entry, repairs.standing().horizon());
    }

    Runner.Outcome record() {
      List<Receipt> cited = request.report.receipts().getOrDefault(entry.number(), List.of());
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
        if (!action.run().calls().isEmpty()) {
          sent.add(stored.get().journal, entry.number(), id, checked.ruled().sends(), now);
        }
        if (hasSlipped(action)) {
          followUps.accept(Ruling.Verdict.retry(id));
        }
      }
      return outcome;
    }

    private void raise(Action action, boolean mayWait) {
      Objection question = Objection.of(action, action.run());
      if (question != null && mayWait && !question.subject().startsWith(Objection.UNSENT)) {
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
          || (repairs.isOpen()
              && new Caller(entry.principal(), entry.via()).isAmong(revocations::isBlocked)
              && !isBehind(parts.revocations().version()));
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
              stored.get().journal,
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
      // A history that is lost may have made its calls already.
      boolean again = !ruled.sends().isEmpty() && entry.micros() <= parts.loss().foundAt();
      return run(again ? task.onceMore() : task, entry.micros(), request.reader, now);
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

  private void answer(Pending request, Reply.@Nullable Refused refusal, long now) {
    pending = null;
    request.reader.abandon();
    parts
        .post()
        .respond(request.ticket, refusal != null ? refusal : state(request.report.sync(), now));
  }

  private Reply state(Sync sync, long now) {
    RevocationLog log = parts.revocations();
    if (sync.lostAfter() != null && sync.lostAfter() < stored.get().number) {
      confirmed.askAboutUnmarked(repairs.standing().lastDone());
    }
    List<Synced.Step> taken =
        sync.lostAfter() == null
            ? take(sync.room(), now)
            : confirmed.check(sync, sync.lostAfter(), now);
    return new Reply.Reported(
        new Synced(
            stored.get().number,
            stored.get().micros,
            log.version(),
            sync.enforced() == log.version() ? null : aftermath.blocked(),
            JournalPlaces.oldest(parts, stored.get().journal, repairs.standing().horizon()),
            taken,
            claim(now),
            stored.get().reached));
  }

  private List<Synced.Step> take(int room, long now) {
    var taken = new ArrayList<Synced.Step>();
    for (long chars = 0; taken.size() < room && chars < UNDONE_CHARS; ) {
      Synced.Step step = steps.take(parts.loss().foundAt(), now);
      if (step == null) {
        break;
      }
      taken.add(step);
      boolean asAdds = !step.ends() && step.what().as() == Recast.ADDS;
      boolean undoes = asAdds || (step.ends() && step.what().ofCommit());
      chars += step.what().values() == null ? 0 : Json.write(step.what()).length();
      Action action =
          undoes ? parts.history().live(EffectId.parse(step.effect()).action().position()) : null;
      if (action != null) {
        String input = action.run().input();
        chars += input.length();
        Transaction transaction = Json.read(input, Transaction.class);
        traces.undoing(
            asAdds ? transaction.numbersSet() : transaction,
            stored.get().number,
            repairs.standing().horizon(),
            now);
      }
    }
    return taken;
  }

  /** It outlasts installations, and a backup from before it was first given leads to the same. */
  private long claim(long now) {
    long origin = CommitTime.of(parts.staging().store()).origin();
    return requireNonNullElse(stored.get().claim, origin != 0 ? origin : now);
  }
}
