package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays every partition's history in position order, and compares each action and each cell with
 * what the engine made of it.
 *
 * <p>The replay is that of all the rulings together. From the engine's record of earlier repairs it
 * takes only what cannot be computed: the reads that a decider saw, and newly issued serial
 * numbers. So a run after each repair checks every revision, and a run after the last one checks
 * all that now counts.
 *
 * <p>A {@link ParallelReplay} goes first, and the serial one runs only if that finds anything.
 */
public final class Oracle {
  /**
   * One outside effect.
   *
   * @param first as its action first requested it; null if only a replay has
   * @param right as it should now stand; null if it should not
   */
  public record Effect(EffectId id, Run.@Nullable Effect first, Run.@Nullable Effect right) {}

  /** Whether the nodes had a copy of a release while a repair was drafted. */
  public enum Presence {
    LOADED,
    MISSING,
    /** It came or went during the repair, so both are right. */
    EITHER
  }

  /** Why an action is taken as the engine has it. */
  public enum Exemption {
    /** It read a value, or had a caller or a place, in history that has expired. */
    EXPIRED_SOURCE,
    /** A repair that is not done has changed its key, or one that it read or was called from. */
    UNDER_REPAIR,
    /** Its code was never kept, and a later release's has stood in for it. */
    UNKEPT_CODE,
    /**
     * It is in doubt, and the record allows it several results: it lacks which repairs were
     * withheld, or only the engine says that code or a write was missing.
     */
    UNPROVEN
  }

  /** Enough to keep the threads busy between meetings. */
  private static final int MOST_WINDOW_ACTIONS = 200_000;

  private static final int BYTES_PER_WINDOW_ACTION = 1024;

  private final Catalog catalog;
  private final List<Store> stores;
  private final List<RepairView> repairs;
  private @Nullable Moves moves;
  private Function<RepairView, Iterable<GivenOrder>> ordersOf = Orders::recordedIn;
  private long lastOfEarlierRelease;
  private @Nullable LostHistory lost;
  private @Nullable Consumer<Effect> effects;
  private BiFunction<Long, Long, Presence> presence = (_, _) -> Presence.LOADED;
  private Consumer<List<String>> firstErrors = _ -> {};
  private @Nullable Consumer<String> everyError;
  private BiConsumer<Revised, Run> keptRuns = (_, _) -> {};
  private boolean thorough;
  private @Nullable BiConsumer<Position, Call> callsInFlight;
  private long fromClock;
  private List<Store> baseline;
  private Set<Long> unfinishedRepairs = Set.of();

  private Scratch scratch = Scratch.unlimited();
  private ThreadFactory threadFactory = Executors.defaultThreadFactory();
  private Runnable beforeCode = () -> {};

  private Oracle(Catalog catalog, List<Store> stores, List<RepairView> repairs) {
    this.catalog = catalog;
    this.stores = stores;
    this.repairs = repairs;
    baseline = stores;
  }

  /**
   * An oracle for stores that nothing else is using.
   *
   * @param stores one replica of each partition, from partition 1 on
   * @param repairs as {@code Control.Show} gives them whole, in any order. Plans and discarded ones
   *     are ignored
   */
  public static Oracle of(Catalog catalog, List<? extends Store> stores, List<RepairView> repairs) {
    if (stores.size() != catalog.partitionCount()) {
      throw new IllegalArgumentException(
          "Expected %d stores, found %d".formatted(catalog.partitionCount(), stores.size()));
    }
    return new Oracle(catalog, List.copyOf(stores), repairs);
  }

  /** Shows a visitor each effect that was first requested or should now stand, in serial order. */
  public Oracle onEffect(Consumer<Effect> visitor) {
    effects = visitor;
    return this;
  }

  /** Shows a visitor each action in doubt with its kept run, if the replay is serial. */
  public Oracle onKeptRun(BiConsumer<Revised, Run> visitor) {
    keptRuns = visitor;
    return this;
  }

  /**
   * Takes each repair's decisions and amendments from those who gave them, and not from its record.
   */
  public Oracle withOrders(Function<RepairView, Iterable<GivenOrder>> orders) {
    ordersOf = orders;
    return this;
  }

  /**
   * Judges the repairs up to this one by their values only, since an earlier release drafted them.
   */
  public Oracle upgradedAfter(long repair) {
    lastOfEarlierRelease = repair;
    return this;
  }

  /**
   * Judges what is left of a history. Calls may have lost their parents, readers may be asked about
   * what they saw, and a repair may have come to an action twice.
   */
  public Oracle afterLosing(LostHistory history) {
    lost = history;
    return this;
  }

  /** Says which releases the nodes had, by fingerprint and the id of a repair. By default, all. */
  public Oracle withDeployments(BiFunction<Long, Long, Presence> history) {
    presence = history;
    return this;
  }

  /**
   * Also runs the handlers of actions whose reads are unchanged, to check what was recorded live.
   * This is for small histories, and uses the calling thread alone.
   */
  public Oracle thoroughly() {
    thorough = true;
    return this;
  }

  /** Allows for live calls that have been sent and have not run yet. */
  public Oracle withCallsInFlight() {
    return withCallsInFlight((_, _) -> {});
  }

  /** The same, and shows a listener each with its caller, perhaps twice. */
  public Oracle withCallsInFlight(BiConsumer<Position, Call> listener) {
    callsInFlight = listener;
    return this;
  }

  /**
   * Starts the replay at a clock value, before which history may have expired.
   *
   * @param source the stores that the starting rows are {@linkplain StartingRows derived} from: the
   *     same, or better an earlier copy of the first of them. No repair may be partly published in
   *     a copy, or have changed an action before that value since
   */
  public Oracle startingAt(long clock, List<? extends Store> source) {
    fromClock = clock;
    baseline = List.copyOf(source);
    return this;
  }

  /** The latest start with which no action from a clock value on lacks its caller or its reads. */
  public long startToJudgeFrom(long clock) {
    var histories = new Histories(stores, clock);
    var start = new LongAccumulator(Math::min, clock);
    IntStream.rangeClosed(1, stores.size())
        .parallel()
        .forEach(
            partition ->
                histories.forEach(
                    partition, it -> start.accumulate(Exemptions.earliestSource(it))));
    return start.get();
  }

  /** Allows for repairs that may be partly published, by leaving out what they have reached. */
  public Oracle beside(Set<Long> publishing) {
    unfinishedRepairs = Set.copyOf(publishing);
    return this;
  }

  /** Bounds its memory. By default all rows are in the heap. */
  public Oracle within(Scratch room) {
    scratch = room;
    return this;
  }

  /**
   * For services' code that is metered. The calling thread must be fit to run it too.
   *
   * @param refill run before each piece of that code
   */
  public Oracle metered(ThreadFactory threads, Runnable refill) {
    threadFactory = threads;
    beforeCode = refill;
    return this;
  }

  /** Hears the first errors as soon as they are seen, since counting them all takes much longer. */
  public Oracle onFirstErrors(Consumer<List<String>> listener) {
    firstErrors = listener;
    return this;
  }

  /** Hears of every error that a report counts. The report has only the first few. */
  public Oracle onEveryError(Consumer<String> listener) {
    everyError = listener;
    return this;
  }

  public Report check() {
    if (thorough) {
      return checkSerially();
    }
    try (var threads = Executors.newFixedThreadPool(stores.size(), threadFactory)) {
      Survey survey = survey(windowActions(), threads);
      var seen = new ArrayList<Effect>();
      Report report = checkInParallel(survey, effects == null ? _ -> {} : seen::add, threads);
      if (report.isClean()) {
        seen.forEach(effectsVisitor());
        return report;
      }
      seen.clear();
      firstErrors.accept(report.examples());
      return checkSerially(survey, threads);
    }
  }

  /** The same result, by the calling thread alone. */
  public Report checkSerially() {
    return checkSerially(survey(windowActions(), Runnable::run), Runnable::run);
  }

  /**
   * Checks revisions that later repairs have replaced, by one more replay for each repair. The
   * report counts the actions that it could judge.
   *
   * @param lastPositions how far to check, by the repair's id
   */
  public Report checkEarlier(Map<Long, Position> lastPositions) {
    try (var readers = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      return new EarlierRepairs(
              survey(windowActions(), readers),
              repairs,
              deployed(),
              rulings(),
              new Findings(everyError),
              thorough)
          .check(lastPositions, threadFactory, readers);
    }
  }

  /** Only a clean report is exact. */
  Report checkInParallel(int windowActions, Consumer<Effect> visitor, Executor threads) {
    return checkInParallel(survey(windowActions, threads), visitor, threads);
  }

  private Report checkInParallel(Survey survey, Consumer<Effect> visitor, Executor threads) {
    var findings = new Findings();
    Rulings rulings = rulings();
    return new ParallelReplay(
            survey, view -> player(survey, view, rulings, findings), findings, threads)
        .check(visitor, callsInFlight);
  }

  private Report checkSerially(Survey survey, Executor readers) {
    var findings = new Findings(everyError);
    World world = survey.newWorld(readers);
    Player player = player(survey, world, rulings(), findings);
    var closure = new Closure(survey.catalog(), findings, scratch);
    Calls calls = survey.newCalls(findings, lost);
    new Replay(survey.newSerials(), calls, player.audit(), effectsVisitor())
        .run(
            survey.histories().feeds(readers),
            subject -> {
              Judgement right = player.play(orphaned(subject));
              closure.addIfAffected(subject, right);
              if (right.basis() != null) {
                keptRuns.accept(subject.recorded(), right.basis());
              }
              return right;
            });
    calls.checkAllRan(callsInFlight);
    survey.compare(world, readers, closure::wrongRow);
    return Audit.report(findings, List.of(player.audit()));
  }

  /** A call whose parent is lost has the input that it last had. */
  private Subject orphaned(Subject subject) {
    return lost != null
            && subject.action().origin() instanceof Origin.Called call
            && lost.has(call.parent())
            && call.parent().isLive()
        ? new Subject(subject.partition(), subject.recorded(), subject.recorded().offered())
        : subject;
  }

  private int windowActions() {
    return Math.clamp(scratch.tableBytes() / BYTES_PER_WINDOW_ACTION, 1, MOST_WINDOW_ACTIONS);
  }

  private Survey survey(int windowActions, Executor readers) {
    return Survey.of(
        deployed().withAllTables(),
        new Histories(stores, fromClock),
        new Histories(baseline, fromClock),
        new Exemptions.Unfinished(
            unfinishedRepairs,
            repairs.stream()
                .filter(repair -> unfinishedRepairs.contains(repair.id()))
                .mapToLong(RepairView::createdMicros)
                .min()
                .orElse(Long.MAX_VALUE)),
        windowActions,
        scratch,
        readers);
  }

  private Consumer<Effect> effectsVisitor() {
    return effects == null ? _ -> {} : effects;
  }

  private Deployed deployed() {
    return new Deployed(catalog, stores, presence, beforeCode);
  }

  private Rulings rulings() {
    if (moves == null) {
      moves = new Moves(stores, scratch);
    }
    return new Rulings(catalog, repairs, moves, ordersOf, lastOfEarlierRelease, lost, scratch);
  }

  private Player player(Survey survey, World world, Rulings rulings, Findings findings) {
    Deployed deployed = deployed();
    return new Player(
        world,
        new Judge(world, rulings, deployed, thorough),
        new Audit(world, rulings, deployed, _ -> true, findings),
        subject -> findings.exempt(subject.recorded(), survey.exemptions().of(subject)));
  }
}
