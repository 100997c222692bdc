package dev.unpick.core.replay;

import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Source;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Snapshot;
import dev.unpick.model.history.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the run whose results an action keeps while it is in doubt. That depends only on its
 * record, its orders in force and the present values. "What an action in doubt keeps" in
 * docs/internals/replay.md has the rule.
 */
final class KeptRun {
  /**
   * One way to run the action.
   *
   * @param recoded with the code of its patch or of a decision to run it, and not that of its time
   * @param inputs with this many of the orders that change its input, oldest first
   * @param seen the values to run on, where they are not those of the record
   * @param updated the names of the tables and fields that are as they are now instead
   */
  private record Trial(
      boolean recoded, int inputs, String offered, Reads seen, Set<String> updated) {
    Trial withOffered(String other) {
      return new Trial(recoded, inputs, other, seen, updated);
    }

    Trial withInputs(int count) {
      return new Trial(recoded, count, offered, seen, updated);
    }

    Trial updating(String name) {
      var more = new HashSet<>(updated);
      more.add(name);
      return new Trial(recoded, inputs, offered, seen, more);
    }
  }

  private final ReplayContext replayContext;
  private final UnaryOperator<Source> present;
  private final List<Run.Serial> issued;
  private final Run recorded;
  private final Trial asRecorded;
  private final Map<Trial, Run> tried = new LinkedHashMap<>();
  private final Map<Reads, SeenValues> values = new HashMap<>();

  /** Null until it is needed, which it is not for most actions. */
  private @Nullable Trial best;

  /** The replay that did not succeed. A trial that would see the same is not run. */
  private @Nullable Run refused;

  /** The recorded reads that step 2 leaves as they are. */
  private Reads chosen = Reads.NONE;

  KeptRun(ReplayContext replayContext) {
    this(replayContext, UnaryOperator.identity(), List.of());
  }

  private KeptRun(
      ReplayContext replayContext, UnaryOperator<Source> present, List<Run.Serial> issued) {
    this.issued = issued;
    this.replayContext = replayContext;
    this.present = present;
    recorded = replayContext.action.run();
    asRecorded = new Trial(false, 0, recorded.input(), Reads.NONE, Set.of());
  }

  boolean exists() {
    return run(best()).isDone();
  }

  private Trial best() {
    if (best == null) {
      best = underOwnOrders();
    }
    return best;
  }

  /** Step 1. It ends at the recorded run, whether or not that succeeded. */
  private Trial underOwnOrders() {
    for (boolean recoded : mayBeRecoded() ? List.of(true, false) : List.of(false)) {
      for (int inputs = replayContext.ruled.inputs(); inputs >= 0; inputs--) {
        Trial trial = trial(recoded, inputs, Snapshots.last(replayContext, recoded, inputs));
        if (trial != null && run(trial).isDone()) {
          return trial;
        }
      }
    }
    return asRecorded;
  }

  private boolean mayBeRecoded() {
    return replayContext.hasOtherCode() || replayContext.ruled.run() != null;
  }

  /** Null if neither a snapshot nor the record has anything to run on. */
  private @Nullable Trial trial(boolean recoded, int inputs, @Nullable Snapshot saw) {
    if (saw != null) {
      return new Trial(recoded, inputs, saw.offered(), saw.reads(), Set.of());
    }
    return recorded.isCancelled()
        ? null
        : new Trial(recoded, inputs, recorded.input(), Reads.NONE, Set.of());
  }

  /** Step 2: takes each present value with which the handler still succeeds. */
  void approach(String offered, Run refusedNow) {
    refused = refusedNow;
    approach(offered);
  }

  private void approach(String offered) {
    if (!mayMeetOtherValues()) {
      return;
    }
    var changes = valuesOf(best()).changes(goal(replayContext.source));
    for (int pass = 0; pass < 2; pass++) {
      take(best().withOffered(offered));
      for (int inputs = best().inputs + 1; inputs <= replayContext.ruled.inputs(); inputs++) {
        take(best().withInputs(inputs));
      }
      changes.forEach(
          (table, fields) -> {
            if (!take(best().updating(table))) {
              fields.forEach(field -> take(best().updating(field)));
            }
          });
    }
  }

  private boolean mayMeetOtherValues() {
    Program today =
        replayContext.load(
            replayContext.ruled.input(Objects.requireNonNull(replayContext.offered)));
    return !today.isFact()
        && !replayContext.onlyStandsIn(today)
        && !replayContext.strays(today)
        && exists()
        && !program(best()).isFact();
  }

  /** Step 2 for a changed citation. The reads have what each citation should have shown. */
  void approachButFor(Reads rightCitations) {
    if (!replayContext.action.handler().equals(Action.EDIT)) {
      chosen =
          new ChosenValues(replayContext.citations(), rightCitations)
              .among(
                  recorded.reads(),
                  replayContext.setting.partition(),
                  present.apply(replayContext.source));
      approach(recorded.input());
    }
  }

  private Source goal(Source now) {
    Source right = present.apply(now);
    return chosen.equals(Reads.NONE)
        ? right
        : new SeenValues(replayContext.setting, chosen).over(right, Set.of());
  }

  private boolean take(Trial trial) {
    boolean succeeds = run(trial).isDone();
    best = succeeds ? trial : best;
    return succeeds;
  }

  /** Whether a fact would get just what it has on its record, or on what its last order saw. */
  boolean isAsSeen(String input) {
    int inputs = replayContext.ruled.inputs();
    return Stream.of(Snapshots.last(replayContext, true, inputs), null)
        .map(saw -> trial(mayBeRecoded(), inputs, saw))
        .filter(Objects::nonNull)
        .anyMatch(
            trial ->
                input(trial).equals(input)
                    && replayContext.source.firstChange(run(trial).reads().uncited()) == null);
  }

  /** The kept run. If there is none, it is the recorded one, which then has no results. */
  Run get() {
    Trial trial = best();
    if (trial.equals(asRecorded)) {
      return recorded;
    }
    Run run = run(trial).serials().isEmpty() ? run(trial) : execute(trial, replayContext.source);
    return replayContext.source.place(withKnownRows(run));
  }

  /** Whether it has a wrong input, code or value on which some published results do not rest. */
  boolean bringsBackAWrongValue(Revision published) {
    String input = input(best());
    boolean hasWrongInput = hasWrongInput();
    boolean hasWrongCode = replayContext.hasOtherCode() && !best().recoded;
    SeenValues own = valuesOf(run(best()));
    if (published.isHeld()) {
      // What those rest on is not recorded.
      return hasWrongInput || hasWrongCode || !own.holdIn(replayContext.source);
    }
    KeptRun earlier = behind(published);
    Run before = earlier == null ? published.run() : earlier.run(earlier.best());
    boolean hadRightCode =
        !replayContext.isRecoded() && (earlier == null || earlier.best().recoded);
    return (hasWrongInput && !input.equals(before.input()))
        || (hasWrongCode && hadRightCode)
        || own.differsFromBoth(
            valuesOf(before).over(replayContext.source, Set.of()), replayContext.source);
  }

  /** A revision's results, with the notes that a keep in release 0.5.0 left off its inserts. */
  Run withNotes(Run results, Revision published) {
    boolean mayLackThem =
        !published.isHeld()
            && !published.awaitsDecision()
            && results.writes().stream().anyMatch(it -> it.isWholeRow() && it.addMask() == 0);
    KeptRun earlier = mayLackThem ? behind(published) : null;
    return earlier == null ? results : KeptWrites.noted(results, earlier.run(earlier.best()));
  }

  private boolean hasWrongInput() {
    return !input(best())
        .equals(replayContext.ruled.input(Objects.requireNonNull(replayContext.offered)));
  }

  /**
   * The kept run of a published doubt, whose own reads are the values that were right then. Null if
   * it has none, or may have an earlier repair's run instead, as before release 0.5.0.
   */
  private @Nullable KeptRun behind(Revision published) {
    Doubt doubt = published.doubt();
    if (doubt == null || !published.run().isDone() || published.isExecuted()) {
      return null;
    }
    SeenValues rightThen = valuesOf(published.run());
    var earlier =
        new KeptRun(replayContext, now -> rightThen.over(now, Set.of()), published.run().serials());
    if (doubt.cause() == Doubt.Cause.NOW_REJECTED || doubt.cause() == Doubt.Cause.NOW_THROWS) {
      earlier.approach(Objects.requireNonNull(published.offered()));
    } else if (doubt.cause() == Doubt.Cause.CITED_READ_CHANGED
        && !published.run().reads().citations().equals(replayContext.citations())) {
      earlier.approachButFor(published.run().reads());
    }
    return replayContext.stored.revisions().stream().noneMatch(Revision::isExecuted)
            || earlier.givesResultsOf(published)
        ? earlier
        : null;
  }

  private boolean givesResultsOf(Revision doubted) {
    Run run =
        KeptWrites.onRows(
            withKnownRows(run(best())), present.apply(replayContext.source), replayContext);
    return Outcomes.results(
            Objects.requireNonNull(doubted.doubt()).kept() ? KeptWrites.kept(run) : run)
        .equals(Outcomes.results(doubted.run()));
  }

  /** The present values of all that was read in finding it, beyond the record. */
  Reads dependencies() {
    Reads all = Reads.NONE;
    for (Run run : tried.values()) {
      all = all.plus(replayContext.source.refresh(run.reads()));
    }
    return all;
  }

  /** An insert counts as replacing a row only if this run read it, or the record replaced it. */
  private Run withKnownRows(Run run) {
    Set<RowRef> known =
        Stream.concat(
                run.reads().rows().stream()
                    .filter(it -> it.values().exists())
                    .map(Reads.Local::row),
                recorded.writes().stream()
                    .filter(it -> it.values().exists() && it.before().exists())
                    .map(Write::row))
            .collect(Collectors.toSet());
    Cells existing = Cells.of(Value.Flag.TRUE);
    return run.withWrites(
        run.writes().stream()
            .map(write -> known.contains(write.row()) ? write.withBefore(existing) : write)
            .toList());
  }

  private Run run(Trial trial) {
    return trial.equals(asRecorded)
        ? recorded
        : tried.computeIfAbsent(
            trial, _ -> execute(trial, replayContext.source.forThrowaway(issued)));
  }

  private Run execute(Trial trial, DraftSource now) {
    String input = input(trial);
    Source data = valuesOf(trial).over(goal(now), trial.updated);
    // What a scan finds in the record depends on how far it goes, so only a run can tell.
    if (refused != null
        && refused.reads().scans().isEmpty()
        && trial.recoded == mayBeRecoded()
        && input.equals(refused.input())
        && valuesOf(refused).holdIn(data)) {
      return refused;
    }
    Program program = program(trial);
    return program instanceof Program.Missing
        ? Run.CANCELLED
        : replayContext.execute(program, input, data, now);
  }

  private SeenValues valuesOf(Run run) {
    return new SeenValues(replayContext.setting, run.reads().uncited());
  }

  private SeenValues valuesOf(Trial trial) {
    return values.computeIfAbsent(
        trial.seen,
        seen ->
            new SeenValues(
                replayContext.setting,
                new Snapshot(trial.offered, seen).over(recorded.reads().uncited())));
  }

  private String input(Trial trial) {
    return replayContext.ruled.input(trial.offered, trial.inputs);
  }

  private Program program(Trial trial) {
    return trial.recoded ? replayContext.load(input(trial)) : replayContext.loadOwn(input(trial));
  }
}
