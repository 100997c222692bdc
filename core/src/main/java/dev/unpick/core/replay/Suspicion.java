package dev.unpick.core.replay;

import dev.unpick.core.history.Add;
import dev.unpick.model.Cells;
import dev.unpick.model.history.Debt;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether an action's add was a fix by hand. Its replay counts meanwhile, since it may be an
 * everyday action whose price was wrong too.
 */
final class Suspicion {
  private final Hearing hearing;

  /** One of the action's first adds, and how far its counter now is from what it found there. */
  private record Repeated(Add add, long gap) {
    boolean isOf(Debt debt) {
      return add.row().equals(debt.row()) && add.cell() == debt.cell();
    }
  }

  /**
   * A question that hangs over it.
   *
   * @param standsForOthers unless a repair that is taken back was the first to ask it
   */
  private record Asked(@Nullable Debt debt, boolean standsForOthers) {}

  Suspicion(Hearing hearing) {
    this.hearing = hearing;
  }

  static boolean isAskedIn(@Nullable Revision revision) {
    Doubt doubt = revision == null ? null : revision.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND;
  }

  /** Null unless this repair brings back what the published question is about. */
  Trigger.@Nullable Read ending() {
    Doubt asked = hearing.published.doubt();
    Debt debt = asked == null ? null : asked.debt();
    if (debt == null || !hearing.setting.rulings().bringsBack() || !isBroughtBack(debt)) {
      return null;
    }
    List<Repeated> repeated = repeated(hearing.published.run());
    return earlier().stream().anyMatch(each -> isOwed(each, repeated)) ? null : trail(debt);
  }

  private boolean isBroughtBack(Debt debt) {
    return isTakenBack(hearing.view.published(debt.at()), debt)
        && !isTakenBack(hearing.view.drafted(debt.at()), debt);
  }

  /** One that has expired can never come back. */
  private boolean isTakenBack(@Nullable Revised cause, Debt debt) {
    if (cause == null) {
      return true;
    }
    int fix = Long.signum(amountOf(hearing.action.run(), debt));
    if (cause.current().isCancelled()) {
      // A top-up's cause may be a call that only a replay made.
      return !debt.exact()
          || !cause.action().run().isCancelled()
          || cause.revisions().stream().anyMatch(each -> fix * amountOf(each.run(), debt) < 0);
    }
    long first = amountOf(cause.action().run(), debt);
    long now = amountOf(cause.current(), debt);
    return Long.signum(first) * now < Math.abs(first) || (debt.exact() && fix * (now - first) > 0);
  }

  private static long amountOf(Run run, Debt debt) {
    return Add.amountOf(run.write(debt.row()), debt.cell());
  }

  private Trigger.Read trail(Debt debt) {
    return new Trigger.Read(
        hearing.setting.partition(), debt.row(), debt.cell(), debt.at().successor());
  }

  /**
   * The replay, with the question if that is due. On a cancelled action it is dormant: nobody is
   * asked unless that comes back.
   *
   * @param replayed null if the action stands as published
   */
  @Nullable Revision weigh(@Nullable Revision replayed, @Nullable Debt paired) {
    Revision outcome = Objects.requireNonNullElse(replayed, hearing.published);
    List<Asked> earlier = earlier();
    if (outcome.doubt() != null || (paired == null && earlier.isEmpty())) {
      return replayed;
    }
    if (replayed != null) {
      hearing.trigger = replayed.trigger();
    } else if (paired != null) {
      hearing.trigger = trail(paired);
    }
    if (outcome.run().isCancelled()) {
      var dormant = new Doubt(Doubt.Cause.FIXED_BY_HAND, "", "", 0, true, paired);
      return paired == null ? replayed : hearing.revision(Run.CANCELLED, dormant, false);
    }
    List<Repeated> repeated = repeated(outcome.run());
    if (repeated.isEmpty()) {
      return replayed;
    }
    if (paired != null
        && !hasGrown(outcome.run(), paired)
        && (hasMoved(repeated) || hasSeen(paired))) {
      return ask(outcome.run(), paired, repeated);
    }
    // Once asked, it is not let off because still more is taken from the counter.
    boolean stays = isAskedIn(hearing.published) && !hearing.setting.rulings().bringsBack();
    for (Asked each : earlier) {
      if (stays || isOwed(each, repeated)) {
        return ask(outcome.run(), each.debt, repeated);
      }
    }
    return replayed;
  }

  /**
   * The questions that still hang over it, newest first. They outlast a time in which it was
   * cancelled, added other amounts or was in another doubt. Only a revision that makes the add
   * again, and does not ask, ends them.
   */
  private List<Asked> earlier() {
    List<Revision> revisions = hearing.stored.revisions();
    List<Add> adds = revisions.isEmpty() ? List.of() : Add.of(hearing.action.run());
    if (adds.isEmpty()) {
      return List.of();
    }
    var asked = new LinkedHashMap<@Nullable Debt, Asked>();
    var ended = new HashSet<>(hearing.past.voids());
    for (Revision revision : revisions.reversed()) {
      boolean counts = !ended.contains(revision.repair());
      if (isAskedIn(revision)) {
        Debt debt = Objects.requireNonNull(revision.doubt()).debt();
        asked.put(debt, new Asked(debt, counts));
      } else if (counts
          && revision.isExecuted()
          && !Collections.disjoint(new HashSet<>(adds), Add.withInserts(revision.run()))) {
        break;
      }
      if (counts) {
        ended.addAll(revision.voids());
      }
    }
    return List.copyOf(asked.values());
  }

  private List<Repeated> repeated(Run run) {
    var again = new HashSet<>(Add.withInserts(run));
    var repeated = new ArrayList<Repeated>();
    for (Write write : hearing.action.run().writes()) {
      for (Add add : Add.of(write)) {
        if (again.contains(add)) {
          long right = hearing.source.cell(add.row(), add.cell()).count();
          repeated.add(new Repeated(add, right - write.before().get(add.cell()).count()));
        }
      }
    }
    return repeated;
  }

  /** An add that was too small itself is no top-up of the one before. */
  private boolean hasGrown(Run run, Debt debt) {
    long first = amountOf(hearing.action.run(), debt);
    return debt.exact() && Long.signum(first) * amountOf(run, debt) > Math.abs(first);
  }

  private static boolean hasMoved(List<Repeated> repeated) {
    return repeated.stream().anyMatch(each -> each.gap != 0);
  }

  /**
   * Whether it found the wrong add in its counter, though what else is taken back evens that out.
   */
  private boolean hasSeen(Debt debt) {
    if (hearing.action.position().clock() > hearing.setting.unpublishedThrough()) {
      return false;
    }
    Revised cause = hearing.view.published(debt.at());
    long repair = hearing.setting.rulings().repair();
    // One that stands for later adds is asked about even if its cause was away when it ran.
    return (cause != null || !debt.at().isLive())
        && (!debt.exact()
            || cause == null
            || cause.revisions().stream().allMatch(revision -> revision.repair() == repair))
        && reaches(debt);
  }

  /**
   * Whether an earlier question's cause is still taken back, or another that it could stand for.
   */
  private boolean isOwed(Asked asked, List<Repeated> repeated) {
    Debt debt = asked.debt;
    Repeated own = debt == null ? null : find(repeated, each -> each.isOf(debt));
    if (debt == null || own == null) {
      return hasMoved(repeated);
    }
    long amount = own.add.amount();
    if (asked.standsForOthers
        && own.gap * Long.signum(amount) >= (debt.exact() ? Math.abs(amount) : 1)) {
      return true;
    }
    return isTakenBack(hearing.view.drafted(debt.at()), debt) && reaches(debt);
  }

  private boolean reaches(Debt debt) {
    return !hearing
        .view
        .history()
        .wasSet(debt.row(), debt.cell(), debt.at(), hearing.action.position());
  }

  private Revision ask(Run run, @Nullable Debt debt, List<Repeated> repeated) {
    Repeated own = find(repeated, each -> debt == null ? each.gap != 0 : each.isOf(debt));
    Add add = Objects.requireNonNullElse(own, repeated.getFirst()).add;
    hearing.blamed =
        new Trigger.Read(
            hearing.setting.partition(), add.row(), add.cell(), hearing.action.position());
    String detail =
        debt == null || debt.exact()
            ? "It added %d to %s, which may have been to make up for adds that are now"
                + " repaired. If so, undo it, or the correction counts twice"
            : "It added %d to %s. That, or a later add, may have been to make up for what is now"
                + " taken back, and would count twice. If it was this one, undo it. If not, check"
                + " the counter before you keep it: the later adds are not asked about";
    // All of them, or a keep that was given over another would not be found to hold again.
    List<Reads.Local> counters =
        Stream.concat(Add.of(run).stream(), repeated.stream().map(Repeated::add))
            .distinct()
            .map(this::readCounter)
            .toList();
    Reads reads = run.reads().plus(new Reads(counters, List.of(), List.of(), List.of()));
    return new Doubts(hearing)
        .ask(
            Doubt.Cause.FIXED_BY_HAND,
            detail.formatted(add.amount(), hearing.subject()),
            EarlierAnswers.withoutImages(run).withReads(run.input(), reads),
            debt);
  }

  private Reads.Local readCounter(Add add) {
    return add.read(Cells.EMPTY.with(add.cell(), hearing.source.cell(add.row(), add.cell())));
  }

  private static @Nullable Repeated find(List<Repeated> all, Predicate<Repeated> test) {
    return all.stream().filter(test).findFirst().orElse(null);
  }
}
