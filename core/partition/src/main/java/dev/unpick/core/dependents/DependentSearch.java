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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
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

  /** Where a search starts. */
  public interface Sources {
    /** Looks at the next candidate, and returns false if there is none. */
    boolean addNext(DependentSearch search);
  }

  private record Visited(Position position, boolean left, boolean callsOnly) {}

  private final Parts parts;
  private final Outbox outbox;
  private final WideActions actions;
  private final boolean isAttached;
  private final long throughClock;
  private final Sources sources;
  private final BiConsumer<Revised, Source> visitor;
  private final Set<Visited> visited = new HashSet<>();

  private final ReaderSearch readers;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Lead> outgoing = new ArrayList<>();
  private boolean hasAllSources;
  private int doneInStep;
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
    this.actions = new WideActions(actions);
    isAttached = Attached.is(parts.service().service());
    this.throughClock = throughClock;
    this.sources = sources;
    this.visitor = visitor;
    readers = new ReaderSearch(parts, this.actions, throughClock, this);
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
    return new Sources() {
      private Position after = Position.START;

      @Override
      public boolean addNext(DependentSearch search) {
        Position next = listing.apply(after);
        if (next != null) {
          after = next;
          add.accept(search, next);
        }
        return next != null;
      }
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
  void addEffect(EffectId effect, boolean left) {
    Revised action = actions.apply(effect.action().position());
    if (action != null) {
      visitWithParent(action, new Source(effect.toString(), left, false));
    }
  }

  public SearchStep.Result take(SearchStep step) {
    return Objects.requireNonNull(advance(step, TASKS_PER_STEP));
  }

  /** Does up to a number of a step's tasks. Null if it must be given the same step again. */
  SearchStep.@Nullable Result advance(SearchStep step, int most) {
    if (step.number() <= last.number()) {
      return last;
    }
    if (step.number() > last.number() + 1) {
      return step.lost();
    }
    if (doneInStep == 0) {
      step.leads().forEach(this::pass);
    }
    long heldLimit = parts.staging().heldBytes() + QuotaMeter.LIMIT;
    for (int end = doneInStep + most;
        doneInStep < TASKS_PER_STEP && isBusy() && parts.staging().heldBytes() < heldLimit;
        doneInStep++) {
      if (doneInStep == end) {
        return null;
      } else if (tasks.isEmpty()) {
        hasAllSources = !sources.addNext(this);
      } else {
        tasks.remove().run();
      }
    }
    doneInStep = 0;
    last = new SearchStep.Result(step.number(), state(), List.copyOf(outgoing));
    outgoing.clear();
    if (!isBusy()) {
      actions.clear();
    }
    return last;
  }

  private boolean isBusy() {
    return !tasks.isEmpty() || !hasAllSources;
  }

  private SearchStep.State state() {
    long room = Math.max(LEAST_MARKS, parts.workers().memory() / BYTES_PER_MARK);
    if (visited.size() + readers.marks() + tasks.size() > room) {
      return SearchStep.State.FULL;
    }
    return isBusy() ? SearchStep.State.BUSY : SearchStep.State.IDLE;
  }

  void later(Runnable task) {
    tasks.add(task);
  }

  void pass(Lead lead) {
    if (lead.partition() == parts.id()) {
      later(() -> follow(lead));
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
    later(() -> visit(unlessVisited(position, source), source));
  }

  /** Many ways lead to one action, and reading it is most of a visit's cost. */
  @Nullable Revised unlessVisited(Position position, Source source) {
    return visited.contains(new Visited(position, source.left(), source.callsOnly()))
        ? null
        : actions.apply(position);
  }

  void visit(@Nullable Revised action, Source source) {
    if (action == null) {
      return;
    }
    Position position = action.action().position();
    if (position.clock() > throughClock
        || !visited.add(new Visited(position, source.left(), source.callsOnly()))) {
      return;
    }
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
          .forEach((row, cells) -> later(() -> readers.followRuleCells(row, cells, from, source)));
    } else {
      writes
          .map(Write::effect)
          .distinct()
          .forEach(write -> later(() -> readers.followWrite(write, from, source)));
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
