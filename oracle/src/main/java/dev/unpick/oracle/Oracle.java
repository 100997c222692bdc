package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replays every partition's whole history in position order, and compares each action and each cell
 * with what the engine made of it.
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

  /** Enough to keep the threads busy between meetings, and few enough to hold in memory. */
  static final int WINDOW_ACTIONS = 200_000;

  private final Catalog catalog;
  private final List<Store> stores;
  private final List<RepairView> repairs;
  private final Moves moves;
  private Function<RepairView, List<GivenOrder>> ordersOf = Orders::recordedIn;
  private long lastOfEarlierRelease;
  private @Nullable LostHistory lost;
  private Consumer<Effect> effects = _ -> {};
  private BiFunction<Long, Long, Presence> presence = (_, _) -> Presence.LOADED;
  private Consumer<List<String>> firstErrors = _ -> {};
  private @Nullable Consumer<String> everyError;
  private boolean thorough;
  private boolean callsInFlight;

  private Oracle(Catalog catalog, List<Store> stores, List<RepairView> repairs) {
    this.catalog = catalog;
    this.stores = stores;
    this.repairs = repairs;
    moves = new Moves(stores);
  }

  /**
   * An oracle for stores that nothing else is using, and in which no history has expired.
   *
   * @param stores one replica of each partition, from partition 1 on
   * @param repairs as {@code Control.Show} gives them whole, in any order. Plans and discarded ones
   *     are ignored, and none may be partly published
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

  /**
   * Takes each repair's decisions and amendments from those who gave them, and not from its record.
   */
  public Oracle withOrders(Function<RepairView, List<GivenOrder>> orders) {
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
   * what they saw, and a repair may have come to an action twice. Only for use with {@link
   * #thoroughly}.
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
    callsInFlight = true;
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
      return checkSerially(Runnable::run);
    }
    try (var threads = Executors.newFixedThreadPool(stores.size())) {
      var seen = new ArrayList<Effect>();
      Report report = checkInParallel(WINDOW_ACTIONS, seen::add, threads);
      if (report.isClean()) {
        seen.forEach(effects);
        return report;
      }
      seen.clear();
      firstErrors.accept(report.examples());
      return checkSerially(threads);
    }
  }

  /**
   * Checks revisions that later repairs have replaced, by one more replay for each repair.
   *
   * @param lastPositions how far to check, by the repair's id
   */
  public Report checkEarlier(Map<Long, Position> lastPositions) {
    return new EarlierRepairs(
            catalog,
            stores,
            repairs,
            new Deployed(catalog, stores, presence),
            rulings(),
            new Findings(everyError))
        .check(lastPositions);
  }

  /** Only a clean report is exact. */
  Report checkInParallel(int windowActions, Consumer<Effect> visitor, Executor threads) {
    var findings = new Findings();
    var world = new World(catalog, Watched.in(stores, windowActions, threads));
    Rulings rulings = rulings();
    return new ParallelReplay(
            stores, world, view -> player(view, rulings, findings), findings, threads)
        .check(visitor, callsInFlight);
  }

  Report checkSerially(Executor readers) {
    var findings = new Findings(everyError);
    var world = new World(catalog, Watched.in(stores, WINDOW_ACTIONS, readers));
    Player player = player(world, rulings(), findings);
    var closure = new Closure(catalog, findings);
    var feeds = new ArrayList<Feed>();
    stores.forEach(store -> feeds.add(new Feed(feeds.size() + 1, store, readers)));
    var calls = new Calls(catalog, findings, lost);
    var replay = new Replay(catalog, calls, player.audit(), effects);
    replay.run(
        feeds,
        subject -> {
          Judgement right = player.play(orphaned(subject));
          closure.addIfAffected(subject, right);
          return right;
        });
    calls.checkAllRan(callsInFlight);
    world.compareWith(stores, readers, closure::wrongRow);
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

  private Rulings rulings() {
    return new Rulings(catalog, repairs, moves, ordersOf, lastOfEarlierRelease, lost);
  }

  private Player player(World world, Rulings rulings, Findings findings) {
    var deployed = new Deployed(catalog, stores, presence);
    return new Player(
        world,
        new Judge(world, rulings, deployed, thorough),
        new Audit(world, rulings, deployed, _ -> true, findings));
  }
}
