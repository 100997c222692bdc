package dev.unpick.core.replay;

import dev.unpick.core.exec.Independence;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Reproduction;
import dev.unpick.core.history.Add;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.PastRuns;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one action becomes in a replay: unchanged, cancelled, re-executed, or kept under a
 * doubt. It changes nothing, so it can be suspended at any read and started again.
 */
final class Judge {
  private final Workbench bench;
  private final Setting setting;
  private final Revised stored;
  private final Action action;
  private final Revision published;
  private final @Nullable String offered;

  private final LogChange orders;
  private final Ruled ruled;
  private final PastRuns past;
  private final DraftSource source;
  private final List<Patches.Entry> patches;
  private Trigger trigger = new Trigger.Ruled();
  private Trigger.@Nullable Read blamed;

  /** The offered input is null if the action is a call that its parent has withdrawn. */
  Judge(Workbench bench, Revised stored, @Nullable String offered, DraftSource source) {
    this.bench = bench;
    setting = bench.setting;
    this.source = source;
    this.stored = stored;
    this.offered = offered;
    action = stored.action();
    published = Slips.plain(stored.standing());
    RulingSet rulings = setting.rulings();
    orders =
        LogChange.of(
            stored,
            rulings.given(bench.store, setting.epoch(), source.places()),
            rulings.service());
    ruled = orders.after().sum();
    patches = setting.code().patchesOf(action, ruled.codeClock());
    past =
        PastRuns.without(
            stored, offered, rulings.takenBack(), orders.endedReruns(), orders.restored());
  }

  /** Whether this very repair gives it other code. */
  private boolean isRecoded() {
    long repair = setting.rulings().repair();
    return !patches.isEmpty()
        && patches.stream().anyMatch(each -> each.madeBy() == repair || each.endedBy() == repair);
  }

  /**
   * Null if the action stands as published. The earlier draft is returned if it still holds.
   *
   * @param takenBack an add that this repair takes back, of which the action added the opposite
   */
  @Nullable Revision judge(@Nullable Revision drafted, Trigger.@Nullable Read takenBack) {
    Revision outcome = weigh(drafted == null ? null : Slips.plain(drafted), takenBack);
    Revision standing = Objects.requireNonNullElse(outcome, published);
    Doubt doubt =
        standing.doubt() != null
            ? standing.doubt()
            : Slips.question(action, standing.run(), ruled, setting);
    if (outcome != null) {
      return outcome.withDoubt(doubt);
    }
    return standing.doubt() != null || Objects.equals(doubt, stored.standing().doubt())
        ? null
        : revision(published.run(), doubt, published.wouldSucceed());
  }

  private @Nullable Revision weigh(@Nullable Revision drafted, Trigger.@Nullable Read takenBack) {
    // A pairing is not among a draft's reads, so they cannot tell whether it still holds.
    Revision replayed =
        reconsider(Suspicion.isAskedIn(drafted) ? null : RestoredRows.plain(drafted));
    trigger =
        replayed != null ? replayed.trigger() : Objects.requireNonNullElse(takenBack, trigger);
    Revision judged =
        takenBack != null || Suspicion.remains(stored, past.voids())
            ? unlessFixedByHand(replayed, takenBack != null)
            : replayed;
    Revision outcome =
        judged == null
            ? null
            : RestoredRows.questioned(judged, stored, orders.doesMoreThanKeep(), setting, source);
    return outcome != null
            && (isRecoded() || keepsVoidRun())
            && orders.isNone()
            && Outcomes.areSame(outcome, published)
        ? null
        : outcome;
  }

  /**
   * Asks if the action would add the same again, to a counter that is not as its author found it.
   * Its replay counts meanwhile, since it may be an everyday action whose price was wrong too. Once
   * asked, it is not let off because still more is taken from the counter.
   */
  private @Nullable Revision unlessFixedByHand(@Nullable Revision replayed, boolean paired) {
    Revision outcome = Objects.requireNonNullElse(replayed, published);
    if (outcome.doubt() != null) {
      return replayed;
    }
    if (outcome.run().isCancelled()) {
      return paired ? revision(Run.CANCELLED, Suspicion.DORMANT, false) : replayed;
    }
    boolean stays = Suspicion.isAskedIn(published) && !setting.rulings().bringsBack();
    var repeated = new HashSet<>(Add.of(outcome.run()));
    for (Write write : action.run().writes()) {
      for (Add add : Add.of(write)) {
        if (!repeated.contains(add)) {
          continue;
        }
        Value right = source.cell(add.row(), add.cell());
        Value found = write.before().get(add.cell());
        if (stays || !right.equals(found)) {
          blamed = new Trigger.Read(setting.partition(), add.row(), add.cell(), action.position());
          Run run = outcome.run();
          // All of them, or a keep that was given over another would not be found to hold again.
          List<Reads.Local> counters = Add.of(run).stream().map(this::readCounter).toList();
          return question(
              Doubt.Cause.FIXED_BY_HAND,
              ("It added %d to %s, which may have been to make up for adds that are now taken"
                      + " back. If so, undo it, or the correction counts twice")
                  .formatted(add.amount(), subject()),
              EarlierAnswers.withoutImages(run)
                  .withReads(
                      run.input(),
                      run.reads().plus(new Reads(counters, List.of(), List.of(), List.of()))));
        }
      }
    }
    return replayed;
  }

  private Reads.Local readCounter(Add add) {
    return add.read(Cells.EMPTY.with(add.cell(), source.cell(add.row(), add.cell())));
  }

  /** The repairs whose orders to run a fact are carried out anew. None, if it is in question. */
  private List<Long> voidedRuns() {
    return published.isExecuted() ? past.voids() : List.of();
  }

  /** A fact is run again for a patch. When that ends, it is as it was before, or else in doubt. */
  private boolean isGivenCode(Run last, String input) {
    if (past.voids().isEmpty()) {
      return isRecoded();
    }
    return patches.stream()
            .anyMatch(each -> each.endedBy() == 0 && voidedRuns().contains(each.madeBy()))
        || (!patches.isEmpty()
            && last.input().equals(input)
            && source.firstChange(last.reads()) == null);
  }

  private @Nullable Revision reconsider(@Nullable Revision drafted) {
    if (!Objects.equals(offered, published.offered())) {
      trigger = new Trigger.Amended();
    }
    if (offered == null || setting.rulings().revokes(action) || ruled.isCancelled()) {
      return hasPublishedOrders() && published.run().isCancelled()
          ? null
          : revision(Run.CANCELLED, null, false);
    }
    if (hasPublishedOrders() && !published.run().isCancelled()) {
      Trigger change = source.firstChange(published.run().reads());
      if (change == null
          && !keepsVoidRun()
          && !hasItsCodeBack()
          && !isDeepNoMore()
          && !isRecoded()) {
        return null;
      }
      trigger = Objects.requireNonNullElse(change, trigger);
    }
    if (drafted != null
        && hasSameOrders(drafted)
        && !isOrderedSince(drafted)
        && !runsLaterCode()
        && !drafted.run().isCancelled()
        && source.firstChange(drafted.run().reads()) == null) {
      // The difference that first brought it in may since have been drafted away.
      return trigger instanceof Trigger.Read && !trigger.equals(drafted.trigger())
          ? revision(drafted.run(), drafted.doubt(), drafted.wouldSucceed())
          : drafted;
    }
    boolean replaced = ruled.isReplaced();
    String input = ruled.input(offered);
    Revision kept = isRecoded() ? null : keptAsShown(input);
    return kept != null ? kept : replay(input, replaced);
  }

  /** A verdict that repeats an earlier repair's looks no different, but lets a fact run again. */
  private boolean isOrderedSince(Revision drafted) {
    Doubt doubt = drafted.doubt();
    return doubt != null
        && doubt.cause() == Doubt.Cause.FACT_CHANGED
        && orders.givesInput(voidedRuns());
  }

  /** Its last run may have come to hold again, which the reads of other code cannot tell. */
  private boolean runsLaterCode() {
    return ruled.codeClock() != 0;
  }

  /** A call that moves may come to have fewer replay-only calls above it. */
  private boolean isDeepNoMore() {
    Doubt doubt = published.doubt();
    return doubt != null
        && !doubt.kept()
        && doubt.cause() == Doubt.Cause.TOO_DEEP
        && action.origin() instanceof Origin.Called call
        && !isTooDeep(call);
  }

  /** Whether its open question keeps a run that no longer counts. */
  private boolean keepsVoidRun() {
    return !past.voids().isEmpty()
        && published.awaitsDecision()
        && !published.isExecuted()
        && !past.last().equals(PastRuns.of(stored).last());
  }

  private boolean hasItsCodeBack() {
    return published.awaitsCode()
        && orders.retries()
        && !(load(published.run().input()) instanceof Program.Missing);
  }

  /** A replay could raise another doubt than the one that was answered, and so ask again. */
  private @Nullable Revision keptAsShown(String input) {
    Doubt shown = published.doubt();
    if (shown == null
        || !ruled.keeps(shown.seen())
        || !published.run().input().equals(input)
        || published.run().reads().citations().size() != citations().size()
        || source.firstChange(published.run().reads()) != null) {
      return null;
    }
    return revision(
        KeptWrites.kept(published.run()),
        new Doubt(shown.cause(), shown.subject(), shown.detail(), shown.seen(), true),
        false);
  }

  /** Its published run was made under today's patches and verdict, though its offer may differ. */
  private boolean standsOnItsCode() {
    return !isRecoded()
        && past.voids().isEmpty()
        && published.doubt() == null
        && !published.run().isCancelled()
        && orders.isNone();
  }

  private boolean hasSameOrders(Revision revision) {
    return Objects.equals(revision.offered(), offered)
        && revision.verdicts().equals(orders.after());
  }

  private boolean hasPublishedOrders() {
    return Objects.equals(published.offered(), offered) && orders.isNone();
  }

  private Revision replay(String input, boolean replaced) {
    if (!replaced && action.origin() instanceof Origin.Request && !action.run().isDone()) {
      return stayRefused();
    }
    Run last = past.last();
    Run plain = past.lastUnsuspected();
    List<Reads.Remote> citations = citations();
    boolean knownChanged = trigger instanceof Trigger.Read && stored.revisions().isEmpty();
    // A request that only stayed refused has the reads under which it would succeed.
    // Under a patch, the last run may be of other code.
    if (!knownChanged
        && (patches.isEmpty() || standsOnItsCode())
        && !action.failsUnseen(plain)
        && (replaced ? plain.isDone() : !plain.isCancelled())
        && plain.input().equals(input)) {
      Reads reads = withCitations(plain.reads(), citations);
      if (source.firstChange(reads) == null) {
        return revision(plain.withReads(input, reads), null, false);
      }
    }
    if (!replaced && action.origin() instanceof Origin.Called call && isTooDeep(call)) {
      return doubt(
          Doubt.Cause.TOO_DEEP,
          "Over " + (call.depth() - 1) + " calls in a row exist only in the replay",
          input,
          Reads.NONE);
    }
    Trigger.Read cited = source.firstChange(citations);
    if (cited != null) {
      blamed = cited;
      // After an earlier repair, the citation may have been wrong long before this one.
      trigger = stored.revisions().isEmpty() ? cited : trigger;
      return doubt(
          Doubt.Cause.CITED_READ_CHANGED,
          "Its author had read " + subject() + ", which has changed",
          input,
          Reads.NONE);
    }
    if (wasGivenUp(last)) {
      return doubt(Doubt.Cause.CALL_FAILED, last.answer(), input, Reads.NONE);
    }
    Program program = load(input);
    if (program instanceof Program.Missing(String reason)) {
      return doubt(Doubt.Cause.HANDLER_MISSING, reason, input, Reads.NONE);
    }
    if (program.isFact()
        && (last.isDone() || neverHappened(last))
        && !orders.givesInput(voidedRuns())
        && !isGivenCode(plain, input)) {
      return doubt(
          Doubt.Cause.FACT_CHANGED,
          last.isDone()
              ? "It records a fact, and what it saw has changed"
              : "It would record a fact that was not recorded then. Replace its input to have it"
                  + " run",
          input,
          Reads.NONE);
    }

    Run run = execute(program, input, source);
    if (program.isReadOnly()
        && action.origin() instanceof Origin.Request
        && last.changesNothing()) {
      return revision(run, null, false); // There is nothing to keep. Who cited its answer is asked.
    }
    if (run.status() == Run.Status.FAILED && (last.isDone() || last.isCancelled())) {
      return doubt(Doubt.Cause.NOW_THROWS, run.answer(), input, run.reads());
    }
    if (action.failsUnseen(run)) {
      return doubt(Doubt.Cause.CALL_FAILED, run.answer(), input, run.reads());
    }
    if (patches.isEmpty()
        && !runsLaterCode()
        && Reproduction.strays(setting.executor(), program, stored, source)) {
      return doubt(Doubt.Cause.NOW_THROWS, Reproduction.STRAYS, input, run.reads());
    }
    if (run.status() == Run.Status.REJECTED && last.isDone()) {
      boolean missing =
          program instanceof Program.Edit edit && edit.kind() != EditInput.Kind.INSERT;
      return doubt(
          missing ? Doubt.Cause.ROW_MISSING : Doubt.Cause.NOW_REJECTED,
          run.answer(),
          input,
          run.reads());
    }
    if (program instanceof Program.Handled<?> handled) {
      var independence = new Independence(handled.release(), setting.partition());
      for (Reads.Remote citation : citations) {
        long cells = independence.unchecked(citation, action.run(), run);
        if (cells != 0) {
          blamed =
              new Trigger.Read(
                  citation.partition(), citation.row(), Cells.first(cells), citation.point());
          return doubt(
              Doubt.Cause.CITED_READ_CHANGED,
              "Its author may have read "
                  + subject()
                  + ". That was left unchecked as independent of what it did, and it would now do"
                  + " more",
              input,
              run.reads());
        }
      }
    }
    return revision(source.place(run).withReads(input, run.reads().citing(citations)), null, false);
  }

  /**
   * A call that only a replay makes, or that was rejected, has recorded no fact. One that was sent
   * live, and withdrawn while it waited, is owed its first run.
   */
  private boolean neverHappened(Run last) {
    return action.origin() instanceof Origin.Called
        && !(action.position().isLive() && action.run().isCancelled() && last.isCancelled())
        && last.status() != Run.Status.FAILED
        && ruled.run() == null;
  }

  /** Release 0.3.0 dropped a call that found no handler, and somebody may have made up for it. */
  private boolean wasGivenUp(Run last) {
    return action.version() == 0
        && action.run().status() == Run.Status.FAILED
        && last.status() == Run.Status.FAILED
        && action.position().clock() <= setting.code().releases().numberedThrough()
        && !ruled.isReplaced()
        && ruled.run() == null;
  }

  private Program load(String input) {
    return setting
        .code()
        .forReplay(
            action,
            ruled.codeClock(),
            input,
            release -> !Reproduction.fails(setting.executor(), release, stored, source));
  }

  /** A chain stops at the limit, and at each double of it, until somebody lets it run on. */
  private boolean isTooDeep(Origin.Called call) {
    int above = call.depth() - 1;
    return above >= Limits.REPLAY_DEPTH
        && (Integer.bitCount(above) == 1 || above > Limits.REPLAY_DEPTH_DOUBLED)
        && ruled.run() == null;
  }

  /** Its client was told no, and has acted on that. */
  private Revision stayRefused() {
    Run first = action.run();
    Program program = load(first.input());
    Run run =
        program instanceof Program.Missing
            ? null
            : execute(program, first.input(), source.forThrowaway());
    Reads reads = run == null ? source.refresh(first.reads()) : run.reads();
    return revision(first.withReads(first.input(), reads), null, run != null && run.isDone());
  }

  private Run execute(Program program, String input, DraftSource from) {
    Run run = setting.executor().run(action, input, program, from);
    from.pauseIfGuessed();
    bench.executions++;
    return run;
  }

  /**
   * Keeps the last real results. The reads become all that could settle the doubt: what that run
   * saw, what the failed attempt saw, and whether the rows that it writes exist.
   */
  private Revision doubt(Doubt.Cause cause, String detail, String input, Reads attempted) {
    Run last = past.last();
    var writes = new ArrayList<Write>();
    var existence = new ArrayList<Reads.Local>();
    var ranges = new ArrayList<Reads.Guard>();
    for (Write write : last.writes()) {
      Cells cells = Cells.EMPTY;
      if (KeptWrites.dependsOnExistence(write)) {
        cells = Cells.of(source.cell(write.row(), 0));
        existence.add(new Reads.Local(write.row(), Cells.EXISTENCE, cells));
      }
      Write undecided = KeptWrites.undecided(write, cells.exists());
      undecided = undecided == null ? null : KeptWrites.withinRange(undecided, source, ranges);
      if (undecided != null) {
        writes.add(undecided);
      }
    }
    Reads reads =
        source
            .refresh(withCitations(last.reads(), citations()))
            .plus(attempted)
            .plus(new Reads(existence, ranges, List.of(), List.of()));
    return question(cause, detail, last.withWrites(writes).withReads(input, reads));
  }

  private Revision question(Doubt.Cause cause, String detail, Run results) {
    long seen = Doubt.seenOf(results);
    boolean kept = ruled.keeps(seen);
    Reads reads = results.reads();
    Reads answered =
        kept
            ? null
            : new EarlierAnswers(stored, ruled, source).find(cause, results, citations().size());
    if (answered != null) {
      kept = true;
      reads = reads.plus(answered);
    }
    Run run =
        results.isCancelled()
            ? Run.refused(Run.Status.FAILED, results.input(), detail, reads)
            : results.withReads(results.input(), reads);
    return revision(
        kept ? KeptWrites.kept(run) : run,
        new Doubt(cause, subjectOf(cause, seen), detail, seen, kept),
        false);
  }

  /** A question that comes back when a ruling ends is in the group that it had. */
  private String subjectOf(Doubt.Cause cause, long seen) {
    if (!orders.isNone() || !past.voids().isEmpty()) {
      for (Revision revision : stored.revisions().reversed()) {
        Doubt asked = revision.doubt();
        if (asked != null
            && !revision.isDormant()
            && asked.cause() == cause
            && (asked.seen() == seen || trigger instanceof Trigger.Ruled)) {
          return asked.subject();
        }
      }
    }
    return subject();
  }

  /** Whoever replaces an input vouches for it, so nothing is cited any more. */
  private List<Reads.Remote> citations() {
    return ruled.isReplaced() ? List.of() : action.run().reads().citations();
  }

  private static Reads withCitations(Reads reads, List<Reads.Remote> citations) {
    List<Reads.Remote> lookedUp = reads.remotes().stream().filter(read -> !read.cited()).toList();
    return new Reads(reads.rows(), reads.guards(), reads.scans(), lookedUp).citing(citations);
  }

  private String subject() {
    if ((blamed == null ? trigger : blamed) instanceof Trigger.Read read) {
      return setting
          .catalog()
          .ofPartition(read.partition())
          .cellName(read.row().table(), read.cell());
    }
    return trigger instanceof Trigger.Ruled && published.doubt() != null
        ? published.doubt().subject()
        : "";
  }

  private Revision revision(Run run, @Nullable Doubt doubt, boolean wouldSucceed) {
    return new Revision(
        setting.rulings().repair(),
        offered,
        orders.after(),
        run,
        doubt,
        wouldSucceed,
        trigger,
        past.voids());
  }
}
