package dev.unpick.core.repair;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.Fix;
import dev.unpick.core.history.Heading;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.Recount;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Debt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.sdk.Handler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fixes by hand whose amounts match nothing, such as one in two parts. While something is
 * owed on a counter that no matching add has paid, its first other add in that direction is
 * suspected, and stands for all the later ones. Facts are not: they record what really happened.
 *
 * <p>Each {@link Heading} is walked in position order, from one debt or add to the next, and again
 * from wherever a draft changes. The walk ends at the suspect, so later adds cost nothing.
 */
final class UnmatchedDebts {
  /** A debt that is found late changes all later sums, so past this many they are not kept. */
  private static final int MOST_SUMMED = 100;

  /** In place of a debt, it marks a suspect that is undone, and had made up for all before it. */
  private static final long ANSWERED = -1;

  private enum Phase {
    SUMMING,
    /**
     * The question had stood for earlier repairs' later debts too, so the next of them is sought.
     */
    SEEKING,
    ASKED
  }

  /**
   * How far a walk has come.
   *
   * @param noted one cancelled add has been suspected too, since it may come back
   */
  private record State(long open, int debts, Position lastDebt, boolean noted, Phase phase) {
    static final State START = new State(0, 0, Position.START, false, Phase.SUMMING);
    static final State ASKED = new State(0, 0, Position.START, true, Phase.ASKED);
    static final State UNKNOWN = new State(0, 0, Position.END, false, Phase.SUMMING);

    State owing(long amount, Position at) {
      long sum = debts + 1 >= MOST_SUMMED || open + amount < 0 ? Long.MAX_VALUE : open + amount;
      return phase == Phase.ASKED
          ? this
          : new State(sum, Math.min(debts + 1, MOST_SUMMED), at, noted, Phase.SUMMING);
    }

    State seeking() {
      return phase == Phase.ASKED || open > 0
          ? this
          : new State(0, 0, lastDebt, noted, Phase.SEEKING);
    }

    State paying(long amount) {
      return open == Long.MAX_VALUE
          ? this
          : open > amount ? new State(open - amount, debts, lastDebt, noted, phase) : settled();
    }

    State settled() {
      return new State(0, 0, Position.START, noted, Phase.SUMMING);
    }
  }

  /**
   * What one action means for a heading.
   *
   * @param cause the last debt before it, if it is suspected
   */
  private record Mark(long debt, @Nullable Position cause, State after) {
    static final Codec<Mark> CODEC =
        new Codec<>(
            (out, it) ->
                out.signed(it.debt)
                    .optional(it.cause, Encoder::position)
                    .number(it.after.open)
                    .number(it.after.debts)
                    .position(it.after.lastDebt)
                    .flag(it.after.noted)
                    .constant(it.after.phase),
            in ->
                new Mark(
                    in.signed(),
                    in.optional(Decoder::position),
                    new State(
                        in.number(),
                        in.count(),
                        in.position(),
                        in.flag(),
                        in.constant(List.of(Phase.values())))));
  }

  private final Parts parts;
  private final History history;
  private final Drafts drafts;
  private final Function<Action, Set<Add>> matched;
  private final Timelines<Heading, Mark> marks;

  /** Where the walks go on. */
  private final Timelines<Boolean, List<Heading>> outdated;

  /** The function gives those of an action's adds that pay a debt of their own amount. */
  UnmatchedDebts(Parts parts, int space, Drafts drafts, Function<Action, Set<Add>> matched) {
    this.parts = parts;
    this.drafts = drafts;
    this.matched = matched;
    history = parts.history();
    marks = new Timelines<>(parts.staging(), space, '+', Heading.CODEC.writer(), Mark.CODEC);
    outdated =
        new Timelines<>(
            parts.staging(),
            space,
            '-',
            Encoder::flag,
            new Codec<>(
                (out, headings) -> out.list(headings, Heading.CODEC.writer()),
                in -> in.list(Heading.CODEC.reader())));
  }

  void take(Finding.Recounted found) {
    var debts = new LinkedHashMap<Heading, Long>();
    found.affected().forEach(add -> debts.put(Heading.of(add), 0L));
    found.debts().forEach(add -> debts.put(Heading.of(add), Math.abs(add.amount())));
    found.answered().forEach(heading -> debts.put(heading, ANSWERED));
    Position position = found.position();
    debts.entrySet().removeIf(each -> each.getValue() == 0 && marks.isEmpty(each.getKey()));
    debts.forEach(
        (heading, debt) -> {
          Mark old = mark(heading, position);
          if (debt != (old == null ? 0 : old.debt)) {
            var mark = new Mark(debt, old == null ? null : old.cause, State.UNKNOWN);
            marks.put(heading, position, Terms.PRESENT, mark);
          }
        });
    outdate(position, debts.keySet());
  }

  /** Which of an action's adds match a debt has changed. */
  void review(Action action) {
    outdate(action.position(), owedHeadings(action));
  }

  /** A live action has been committed. Returns whether it is suspected. */
  boolean ran(Action action) {
    List<Heading> headings = owedHeadings(action);
    return !headings.isEmpty() && walk(action.position(), headings, (_, _) -> {});
  }

  private List<Heading> owedHeadings(Action action) {
    return Fix.addsOf(action).stream().map(Heading::of).filter(it -> !marks.isEmpty(it)).toList();
  }

  /** Null unless the action is suspected. */
  @Nullable Debt debtOf(Action action) {
    for (Heading heading : owedHeadings(action)) {
      Mark mark = mark(heading, action.position());
      if (mark != null && mark.cause != null) {
        return new Debt(heading.row(), heading.cell(), mark.cause, false);
      }
    }
    return null;
  }

  /** No suspicion before this will change, unless a draft does. */
  Position lowMark() {
    var first = outdated.next(true, Position.START, Terms.PRESENT);
    return first == null ? Position.END : first.position();
  }

  /** Takes the walks past the low mark, and returns whether the suspicion there has changed. */
  boolean step() {
    Position position = lowMark();
    List<Heading> headings = outdatedAt(position);
    outdated.remove(true, position);
    var onward = new TreeMap<Position, List<Heading>>();
    boolean changed =
        walk(
            position,
            headings,
            (heading, state) -> {
              var mark = marks.next(heading, position, Terms.PRESENT);
              Position next =
                  Position.earlier(
                      mark == null ? null : mark.position(), nextStop(heading, state, position));
              if (next != null) {
                onward.computeIfAbsent(next, _ -> new ArrayList<>()).add(heading);
              }
            });
    onward.forEach(this::outdate);
    return changed;
  }

  private @Nullable Position nextStop(Heading heading, State state, Position after) {
    if (state.phase == Phase.SEEKING) {
      return history.next(Terms.row(heading.row()), Terms.writes(Cells.bit(heading.cell())), after);
    }
    return state.open > 0 ? history.nextMove(heading, after) : null;
  }

  private boolean walk(Position position, List<Heading> headings, BiConsumer<Heading, State> goOn) {
    boolean changed = false;
    Candidate candidate = null;
    for (Heading heading : headings) {
      var previous = marks.previous(heading, position, Terms.PRESENT);
      State before = previous == null ? State.START : previous.value().after;
      Mark old = mark(heading, position);
      var mark = new Mark(0, null, before);
      if (before.open > 0 && (!history.hasHeadings(position) || history.moves(heading, position))) {
        candidate = candidate != null ? candidate : new Candidate(position);
        mark = candidate.pass(heading, before);
      }
      if (old != null && old.debt != 0) {
        State after =
            old.debt == ANSWERED ? mark.after.seeking() : mark.after.owing(old.debt, position);
        mark = new Mark(old.debt, mark.cause, after);
      } else if (before.phase == Phase.SEEKING && wasOwed(heading, position)) {
        mark = new Mark(0, null, before.owing(1, position));
      }
      if (mark.equals(old)) {
        continue;
      }
      if (mark.debt == 0 && mark.cause == null && mark.after.equals(before)) {
        marks.remove(heading, position);
      } else {
        marks.put(heading, position, Terms.PRESENT, mark);
      }
      changed |= !Objects.equals(mark.cause, old == null ? null : old.cause);
      goOn.accept(heading, mark.after);
    }
    return changed;
  }

  private boolean wasOwed(Heading heading, Position position) {
    Revised published = history.get(position);
    return published != null && Recount.isOwed(published, heading);
  }

  /** An action that a walk meets while something is owed. */
  private final class Candidate {
    private final Position position;
    private final Map<Heading, Add> adds = new HashMap<>();
    private Map<Add, Recount.Fate> fates = Map.of();
    private Set<Add> paying = Set.of();
    private boolean accountedFor;

    Candidate(Position position) {
      this.position = position;
      Revised published = history.get(position);
      if (published != null && (history.hasHeadings(position) || !isFact(published.action()))) {
        Action action = published.action();
        Revision now = Objects.requireNonNullElse(drafts.get(position), published).standing();
        Fix.addsOf(action).stream()
            .filter(add -> add.amount() != 0)
            .forEach(add -> adds.put(Heading.of(add), add));
        fates = Recount.fates(action, now);
        paying = matched.apply(action);
        accountedFor =
            published.standing().isDormant() || now.verdicts().sum().isCancelledKnowingly();
      }
    }

    private boolean isFact(Action action) {
      Handler<?> handler = parts.service().handler(action.handler(), action.version());
      return handler != null && handler.isFact();
    }

    Mark pass(Heading heading, State state) {
      Add add = adds.get(heading);
      Recount.Fate fate = add == null ? Recount.Fate.CHANGED : fates.get(add);
      if (add == null || fate == Recount.Fate.CHANGED) {
        return new Mark(0, null, state);
      }
      if (fate == Recount.Fate.CANCELLED) {
        return state.noted || accountedFor || paying.contains(add)
            ? new Mark(0, null, state)
            : new Mark(
                0,
                state.lastDebt,
                new State(state.open, state.debts, state.lastDebt, true, state.phase));
      }
      if (fate == Recount.Fate.CITED || paying.contains(add)) {
        return new Mark(0, null, state.paying(Math.abs(add.amount())));
      }
      // After a stocktake it will hardly be asked about, so the question is kept for a later debt.
      boolean counted = history.wasSet(heading.row(), heading.cell(), state.lastDebt, position);
      return new Mark(0, state.lastDebt, counted ? state.settled() : State.ASKED);
    }
  }

  private @Nullable Mark mark(Heading heading, Position position) {
    var item = marks.get(heading, position);
    return item == null ? null : item.value();
  }

  private void outdate(Position position, Collection<Heading> headings) {
    if (!headings.isEmpty()) {
      var all = new LinkedHashSet<>(outdatedAt(position));
      all.addAll(headings);
      outdated.put(true, position, Terms.PRESENT, List.copyOf(all));
    }
  }

  private List<Heading> outdatedAt(Position position) {
    var item = outdated.get(true, position);
    return item == null ? List.of() : item.value();
  }
}
