package dev.unpick.core.live;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.core.attach.Aftermath;
import dev.unpick.core.attach.ConfirmedUndos;
import dev.unpick.core.attach.DatabaseNames;
import dev.unpick.core.attach.EarlierRows;
import dev.unpick.core.attach.ExpiringTables;
import dev.unpick.core.attach.JournalPlaces;
import dev.unpick.core.attach.Lag;
import dev.unpick.core.attach.StepQueue;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.question.ListEntry;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.Exposure;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowSearch;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers an attached database's adapter: takes its journal in order, and hands out its steps. */
public final class Reported {
  /** For the partitions whose receipts an entry cites. */
  private static final long PATIENCE_MICROS = 2_000_000;

  /** The values of the transactions whose undos one answer hands out are noted in one batch. */
  private static final int UNDONE_CHARS = 4 << 20;

  /**
   * See {@link Sync} and {@link Synced} for the parts. The journal is 0 before the first.
   *
   * @param firstHistory the {@link Synced#history} in which this journal first reported
   */
  private record Progress(
      long journal,
      long number,
      long micros,
      long enforced,
      boolean detached,
      @Nullable Long claim,
      Sync.@Nullable Mark reached,
      @Nullable Long firstHistory) {
    Progress after(Sync.Entry entry) {
      return new Progress(
          journal,
          entry.number(),
          entry.micros(),
          enforced,
          detached,
          claim,
          reached,
          firstHistory);
    }
  }

  private final Parts parts;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Register<Progress> stored;
  private final StepQueue steps;
  private final Recorder recorder;
  private final ExpiringTables expiring;
  private final ConfirmedUndos confirmed;
  private final Aftermath aftermath;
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
    var none = new Progress(0, 0, 0, 0, false, null, null, null);
    stored =
        parts
            .staging()
            .register(Spaces.ATTACHED, Tables.Attached.REPORTED, Codec.json(Progress.class), none);
    expiring = new ExpiringTables(parts.staging());
    recorder =
        new Recorder(parts, repairs, lookups, runner, outbox, followUps, expiring, this::isBehind);
    confirmed = new ConfirmedUndos(parts, outbox, expiring);
    aftermath = new Aftermath(parts);
    steps = new StepQueue(outbox);
    lag = new Lag(parts.staging());
  }

  /** The last transaction that a store has of a journal. Null if it records another, or none. */
  public static Sync.@Nullable Mark lastOf(long journal, Store store) {
    byte[] held = store.get(Spaces.ATTACHED, new byte[] {Tables.Attached.REPORTED});
    Progress at = held == null ? null : Codec.json(Progress.class).decode(held);
    return at == null || at.journal != journal ? null : new Sync.Mark(at.number, at.micros);
  }

  /** Its own tables have nothing left from before this clock value. */
  public long swept() {
    return expiring.swept();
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
    return lacksEntriesOfUndos() || recorder.unexplained.isSearching();
  }

  private boolean lacksEntriesOfUndos() {
    Progress at = stored.get();
    return recorder.rules.isInUse()
        && !at.detached
        && at.reached != null
        && at.number < at.reached.number();
  }

  public void submit(long ticket, Command.Report report, long now) {
    if (report.adapter().isAmong(parts::refuses)) {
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
      recorder.sent.lostAfter(sync.journal(), sync.lostAfter());
      parts.post().respond(ticket, state(sync, now));
      return;
    }
    String outdated = whyOutdated(sync);
    if (outdated != null) {
      String why =
          "%s %s. The adapter has to start again".formatted(parts.service().name(), outdated);
      parts.post().respond(ticket, Reply.refuse(Problem.CONFLICT, why));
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
      was = new Progress(sync.journal(), 0, 0, 0, false, was.claim, null, parts.loss().foundAt());
    }
    aftermath.hear(sync);
    long enforced =
        Math.max(was.enforced, Math.min(sync.enforced(), parts.revocations().version()));
    boolean detached = sync.detach() || (was.detached && !sync.anew());
    Sync.Mark reached = sync.reached() != null ? sync.reached() : was.reached;
    var next =
        new Progress(
            was.journal,
            was.number,
            was.micros,
            enforced,
            detached,
            claim(now),
            reached,
            was.firstHistory);

    if (!next.equals(stored.get())) {
      stored.set(next);
    }
    parts.erased().unnamed().follow(next.journal, requireNonNullElse(next.firstHistory, 0L));
    lag.note(sync, now);
    if (sync.erased() != null && parts.erased().name(sync.erased(), now)) {
      sync.erased().names().stream()
          .filter(row -> !parts.erased().hasHeir(ErasedKeys.nameOf(row)))
          .forEach(recorder.rules::forget);
    }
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
      if (recorder.rules.isInUse()) {
        recorder.unexplained.search(exposure);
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

  /** An adapter learns which entries may be repeats when it starts, and only for one history. */
  private @Nullable String whyOutdated(Sync sync) {
    boolean reports = !sync.entries().isEmpty();
    if ((reports || sync.room() > 0)
        && requireNonNullElse(sync.history(), 0L) != parts.loss().foundAt()) {
      return "has lost history";
    }
    // `attach remove` has listed these entries' rows as never to be sent.
    return reports && stored.get().detached && stored.get().journal == sync.journal()
        ? "has been detached"
        : null;
  }

  public void tick(long now) {
    steps.tick(now);
    aftermath.tick();
    if (!lacksEntriesOfUndos()) {
      recorder.unexplained.tick();
    }
    recorder.tick(stored.get().journal, now);
    expiring.tick(repairs.standing().horizon());
    if (pending != null && pending.deadline < now) {
      answer(pending, null, now);
    }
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
    Runner.Outcome obstacle = recorder.prepare(fresh, sync.tables(), request.reader, now);
    for (Sync.Entry entry : fresh) {
      Progress was = stored.get();
      if (obstacle != null || entry.number() != was.number + 1) {
        break;
      }
      obstacle = recorder.record(entry, request.report, request.reader, now);
      if (obstacle == null) {
        aftermath.follow(entry);
        if (parts.erased().any() && !entry.principal().isEmpty()) {
          noteInserts(entry.rows(), entry.number(), true);
        }
        stored.set(was.after(entry));
      }
    }
    return obstacle;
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

  private void answer(Pending request, Reply.@Nullable Refused refusal, long now) {
    pending = null;
    request.reader.abandon();
    parts
        .post()
        .respond(request.ticket, refusal != null ? refusal : state(request.report.sync(), now));
  }

  private Reply state(Sync sync, long now) {
    RevocationLog log = parts.revocations();
    RowSearch search = sync.search();
    if (sync.lostAfter() != null && sync.lostAfter() < stored.get().number) {
      confirmed.askAboutUnmarked(repairs.standing().lastDone());
    }
    List<Synced.Step> taken =
        sync.lostAfter() == null
            ? take(sync.room(), now)
            : confirmed.check(sync, sync.lostAfter(), now);
    return new Reply.Reported(
        new Synced(
            stored.get().journal,
            stored.get().number,
            stored.get().micros,
            log.version(),
            sync.enforced() == log.version() ? null : aftermath.blocked(),
            JournalPlaces.oldest(parts, stored.get().journal, repairs.standing().horizon()),
            taken,
            claim(now),
            parts.loss().foundAt(),
            stored.get().reached,
            isFeeding(sync) ? erasing() : null,
            parts.erased().repeatableFrom(),
            search == null
                ? null
                : EarlierRows.find(search, sync.journal(), parts.staging().store()),
            parts.erased().eras().heardOfAll(now)));
  }

  /** Only an adapter's feeder erases. Commands that merely ask must not count as given an order. */
  private boolean isFeeding(Sync sync) {
    return sync.journal() != Sync.NO_JOURNAL
        && sync.room() == 0
        && (sync.anew() || sync.history() != null || sync.enforced() != Sync.NO_VERSION);
  }

  private Synced.@Nullable Erasing erasing() {
    Long stamp = parts.erased().progress().firstUnfinished();
    if (stamp == null) {
      return null;
    }
    var names = new DatabaseNames(parts.service().name(), parts.rows());
    return parts.erased().unnamed().show(stamp, names.tables());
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
      boolean mayOustHeirs = step.what().ofCommit() && parts.erased().any();
      Action action =
          undoes || mayOustHeirs
              ? parts.history().live(EffectId.parse(step.effect()).action().position())
              : null;
      if (action == null) {
        continue;
      }
      String input = action.run().input();
      chars += input.length();
      Transaction transaction = Json.read(input, Transaction.class);
      if (undoes) {
        recorder.traces.undoing(
            asAdds ? transaction.numbersSet() : transaction,
            stored.get().number,
            repairs.standing().horizon(),
            now);
      }
      if (mayOustHeirs) {
        checkHeirs(transaction, step.ends());
      }
    }
    return taken;
  }

  private void checkHeirs(Transaction revised, boolean undone) {
    noteInserts(revised.rows(), revised.number(), !undone);
    for (RowChange row : revised.rows()) {
      String name = ErasedKeys.nameOf(row.row());
      if (parts.erased().hasHeir(name)
          && CellTable.isPresent(parts.rows().get(CellTable.Page.parse(name).ref()))) {
        parts.erased().foundRow(name);
      }
    }
  }

  private void noteInserts(List<RowChange> rows, long number, boolean stand) {
    rows.stream()
        .filter(row -> row.op() == RowChange.Op.INSERT)
        .map(row -> ErasedKeys.nameOf(row.row()))
        .filter(parts.erased()::hasHeir)
        .forEach(name -> parts.erased().noteInsert(name, number, stand));
  }

  /** It outlasts installations, and a backup from before it was first given leads to the same. */
  private long claim(long now) {
    long origin = CommitTime.of(parts.staging().store()).origin();
    return requireNonNullElse(stored.get().claim, origin != 0 ? origin : now);
  }
}
