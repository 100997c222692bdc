package dev.unpick.core.dependents;

import dev.unpick.core.history.WideActions;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Lead;
import dev.unpick.model.api.Lead.Source;
import dev.unpick.model.api.SearchStep;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part in finding the actions that hang on some sources: through calls, results,
 * reads, look-ups, scans and guards. It follows what any run of an action has done, since a
 * decision can bring an earlier run back. Citations are not followed: a changed one only asks a
 * person. For the same reason, an attached database is followed only through its rules.
 */
public final class DependentSearch {
  /** Each task reads a record or two, so a step takes a few milliseconds. */
  private static final int TASKS_PER_STEP = 1024;

  private static final int BYTES_PER_MARK = 256;
  private static final int LEAST_MARKS = 50_000;
  private static final int KEPT_ACTIONS_PART = 8;

  /** Where a search starts. */
  public interface Sources {
    /** Looks at the next candidate, and returns where that is. Null if there is none. */
    @Nullable Cursor addNext(DependentSearch search, Cursor after);
  }

  /**
   * The last source that a search has looked at.
   *
   * @param effect the name of that action's effect, if the sources are effects
   */
  public record Cursor(Position position, String effect) {
    static final Cursor START = new Cursor(Position.START, "");
  }

  private final Parts parts;
  private final Outbox outbox;
  private final WideActions actions;
  private final boolean isAttached;
  private final long throughClock;
  private final Sources sources;
  private final BiConsumer<Revised, Source> visitor;
  private final SearchState state = new SearchState();
  private final ReaderSearch readers;
  private final List<Lead> outgoing = new ArrayList<>();
  private SearchStep.Result last = new SearchStep.Result(-1, SearchStep.State.BUSY, List.of());

  /**
   * Starts a search.
   *
   * @param actions history, perhaps with a plan laid over it
   * @param throughClock later actions are left out
   */
  public DependentSearch(
      Parts parts,
      Outbox outbox,
      Function<Position, @Nullable Revised> actions,
      long throughClock,
      Sources sources,
      BiConsumer<Revised, Source> visitor) {
    this.parts = parts;
    this.outbox = outbox;
    this.actions = new WideActions(actions, parts.workers().memory() / KEPT_ACTIONS_PART);
    isAttached = Attached.is(parts.service().service());
    this.throughClock = throughClock;
    this.sources = sources;
    this.visitor = visitor;
    readers = new ReaderSearch(parts, this.actions, throughClock, state, this);
  }

  /** The actions of a listing, as far as a decision can change them. */
  public static Sources decisions(
      Function<Position, @Nullable Position> listing, Predicate<Revision> wanted) {
    return each(listing, (search, position) -> search.addDecision(position, wanted));
  }

  /** The actions that took the answers to some effects of a listing's actions. */
  public static Sources results(
      Function<Position, @Nullable Position> listing, Function<Position, Set<String>> effects) {
    return each(
        listing,
        (search, position) -> {
          var action = new ActionId(search.parts.id(), position);
          var source = new Source(action.toString(), false, false);
          effects.apply(position).forEach(name -> search.addResult(action, name, source));
        });
  }

  private static Sources each(
      Function<Position, @Nullable Position> listing, BiConsumer<DependentSearch, Position> add) {
    return (search, after) -> {
      Position next = listing.apply(after.position);
      if (next == null) {
        return null;
      }
      add.accept(search, next);
      return new Cursor(next, "");
    };
  }

  /** The steps of repairs that are not right yet. */
  static Sources openSteps() {
    return (search, after) -> {
      var last = new EffectId(new ActionId(search.parts.id(), after.position), after.effect);
      EffectId next = search.outbox.holds().nextStep(after.equals(Cursor.START) ? null : last);
      if (next == null) {
        return null;
      }
      search.addEffect(next, search.outbox.holds().isLeft(next));
      return new Cursor(next.action().position(), next.name());
    };
  }

  private void addResult(ActionId action, String effect, Source source) {
    Position result = outbox.resultOf(new EffectId(action, effect));
    if (result != null) {
      visitLater(result, source);
    }
  }

  private void addDecision(Position position, Predicate<Revision> wanted) {
    Revised action = actions.apply(position);
    if (action != null
        && wanted.test(action.standing())
        && !action.standing().restoresIncompleteRow()
        && !action.action().isPosting()) {
      visit(action, new Source(new ActionId(parts.id(), position).toString(), false, false));
    }
  }

  /** A message may tell of an effect from anywhere in the same request. */
  private void addEffect(EffectId effect, boolean left) {
    Revised action = actions.apply(effect.action().position());
    if (action != null) {
      visitWithParent(action, new Source(effect.toString(), left, false));
    }
  }

  /** For a search whose asker carries the leads. */
  public SearchStep.Result take(SearchStep step) {
    if (step.number() <= last.number()) {
      return last;
    }
    if (step.number() > last.number() + 1) {
      return step.lost();
    }
    step.leads().forEach(this::pass);
    List<Lead> leads = advance(TASKS_PER_STEP);
    var busy = isBusy() ? SearchStep.State.BUSY : SearchStep.State.IDLE;
    last = new SearchStep.Result(step.number(), isFull() ? SearchStep.State.FULL : busy, leads);
    return last;
  }

  /** Does up to a number of tasks, and returns their leads into other partitions. */
  List<Lead> advance(int most) {
    long heldLimit = parts.staging().heldBytes() + QuotaMeter.LIMIT;
    for (int done = 0; done < most && isBusy() && parts.staging().heldBytes() < heldLimit; done++) {
      switch (state.takeTask()) {
        case null -> state.moveTo(sources.addNext(this, Objects.requireNonNull(state.cursor())));
        case Task.Follow it -> follow(it.lead());
        case Task.Visit it -> visit(unlessVisited(it.action(), it.source()), it.source());
        case Task.NextSets it -> readers.run(it);
        case Task.Scans it -> readers.run(it);
        case Task.Reader it -> readers.run(it);
      }
    }
    if (!isBusy()) {
      actions.clear();
    }
    List<Lead> leads = List.copyOf(outgoing);
    outgoing.clear();
    return leads;
  }

  SearchState state() {
    return state;
  }

  boolean isBusy() {
    return state.tasks() > 0 || state.cursor() != null;
  }

  /** Whether it has reached more actions than it has memory for. */
  boolean isFull() {
    return state.size() > Math.max(LEAST_MARKS, parts.workers().memory() / BYTES_PER_MARK);
  }

  void pass(Lead lead) {
    if (lead.partition() == parts.id()) {
      state.add(new Task.Follow(lead));
    } else {
      outgoing.add(lead);
    }
  }

  private void follow(Lead lead) {
    Source source = lead.source();
    switch (lead) {
      case Lead.LiveCall call -> {
        Action ran = parts.history().call(call.parent(), call.index(), 0);
        if (ran != null) {
          visitLater(ran.position(), source);
        }
      }
      case Lead.ReplayedCall call ->
          parts.history().placesOf(call.name()).stream()
              .skip(1)
              .forEach(at -> visitLater(at, source));
      case Lead.Parent parent -> {
        Revised action = actions.apply(parent.position());
        if (action != null && !isBatch(action, parent)) {
          visitWithParent(action, source);
        }
      }
      case Lead.LookUps reads -> readers.followLookUps(reads);
    }
  }

  /** One that calls a handler for several keys serves several customers. */
  private static boolean isBatch(Revised action, Lead.Parent called) {
    return runsOf(action)
            .flatMap(run -> run.calls().stream())
            .filter(
                call ->
                    call.service().equals(called.service())
                        && call.handler().equals(called.handler()))
            .map(Call::key)
            .distinct()
            .count()
        > 1;
  }

  private static Stream<Run> runsOf(Revised action) {
    return Stream.concat(
        Stream.of(action.action().run()), action.revisions().stream().map(Revision::run));
  }

  /** Those of all its runs. */
  public static Stream<Run.Effect> effectsOf(Revised action) {
    return runsOf(action).flatMap(run -> run.effects().stream());
  }

  private void visitWithParent(Revised action, Source source) {
    visit(action, source);
    if (action.action().origin() instanceof Origin.Called call) {
      pass(
          new Lead.Parent(
              call.source(),
              source.throughCalls(),
              call.parent(),
              parts.service().name(),
              action.action().handler()));
    }
  }

  private void visitLater(Position position, Source source) {
    state.add(new Task.Visit(position, source));
  }

  /** Many ways lead to one action, and reading it is most of a visit's cost. */
  @Nullable Revised unlessVisited(Position position, Source source) {
    return state.has(new Mark.Visited(position, source.left(), source.callsOnly()))
        ? null
        : actions.apply(position);
  }

  void visit(@Nullable Revised action, Source source) {
    if (action == null) {
      return;
    }
    Position position = action.action().position();
    var mark = new Mark.Visited(position, source.left(), source.callsOnly());
    if (position.clock() > throughClock || state.has(mark)) {
      return;
    }
    state.mark(mark);
    visitor.accept(action, source);
    runsOf(action)
        .flatMap(run -> run.calls().stream())
        .map(call -> leadTo(call, position, source))
        .distinct()
        .forEach(this::pass);
    if (!isAttached) {
      var id = new ActionId(parts.id(), position);
      effectsOf(action)
          .map(Run.Effect::name)
          .distinct()
          .forEach(name -> addResult(id, name, source));
    }
    if (!source.callsOnly()) {
      followWrites(action, position, source);
    }
  }

  private void followWrites(Revised action, Position from, Source source) {
    Stream<Write> writes = runsOf(action).flatMap(run -> run.writes().stream());
    if (isAttached) {
      parts
          .ruleCells()
          .changedBy(action, writes)
          .forEach((row, cells) -> readers.queueRuleCells(row, cells, from, source));
    } else {
      writes
          .map(Write::effect)
          .distinct()
          .forEach(write -> readers.queueWrite(write, from, source));
    }
  }

  private Lead leadTo(Call call, Position parent, Source source) {
    int target = parts.catalog().serviceOrThrow(call.service()).partitionOf(call.key());
    return call.wasSentLive()
        ? new Lead.LiveCall(target, source, parent, call.index())
        : new Lead.ReplayedCall(
            target, source, parent.child(call.index(), call.identity(), null).name());
  }
}
