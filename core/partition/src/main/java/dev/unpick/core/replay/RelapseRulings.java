package dev.unpick.core.replay;

import dev.unpick.core.control.Directive;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * The earlier repairs that matter to one repair's relapses, in one partition.
 *
 * @param revisited their held actions are judged again
 * @param accepted their held actions get their kept runs
 * @param withheld no receiver may get their results yet
 */
public record RelapseRulings(List<Long> revisited, List<Long> accepted, Set<Long> withheld) {
  public static RelapseRulings of(Directive.Brief brief) {
    var all =
        new RelapseRulings(
            new ArrayList<>(),
            new ArrayList<>(),
            new HashSet<>(Objects.requireNonNullElse(brief.withheld(), List.of())));
    for (Ruling ruling : Objects.requireNonNullElse(brief.onRepairs(), List.<Ruling>of())) {
      if (ruling instanceof Ruling.TakeBack back) {
        all.withheld.add(back.repair()); // As release 0.6.0 stored them.
      } else if (ruling instanceof Ruling.Relapses held) {
        all.revisited.add(held.repair());
        if (held.accepted()) {
          all.accepted.add(held.repair());
        }
      }
    }
    return all;
  }

  /**
   * The revisions whose results the action's receivers were allowed to get, oldest first. A
   * withheld change holds up all that follow it, until one goes back to what came before it. If it
   * has left the outside effects alone, another repair's change to those goes out.
   */
  List<Revision> released(Revised action) {
    List<Revision> all = action.revisions();
    var released = new ArrayList<Revision>();
    Run allowed = action.action().run();
    var pending = new ArrayList<Pending>();
    for (int index = 0; index < all.size(); index++) {
      Run run = all.get(index).run();
      boolean isWithheld = withheld.contains(all.get(index).repair());
      boolean changesEffects = !run.effects().equals(allowed.effects());
      boolean effectsWait =
          changesEffects && (isWithheld || behind(pending, run, Run::effects).effectsWait);
      boolean waits =
          changesEffects
              ? effectsWait
              : (isWithheld || behind(pending, run, Outcomes::results).waits)
                  && !Outcomes.results(run).equals(Outcomes.results(allowed));
      pending.add(new Pending(run, waits, effectsWait));
      if (!waits && (index == all.size() - 1 || !all.get(index + 1).replacesWithheld())) {
        released.add(all.get(index));
        allowed = run;
        pending.clear();
      }
    }
    return released;
  }

  /** A revision since the last released one, and whether a withheld repair holds it up. */
  private record Pending(Run run, boolean waits, boolean effectsWait) {}

  /** The revision that a run waits behind: the last one that it goes back to, or else the last. */
  private static Pending behind(List<Pending> pending, Run run, Function<Run, Object> part) {
    return pending.reversed().stream()
        .filter(it -> part.apply(it.run).equals(part.apply(run)))
        .findFirst()
        .orElseGet(() -> pending.isEmpty() ? new Pending(run, false, false) : pending.getLast());
  }

  boolean withholdsLast(Revised action) {
    return !withheld.isEmpty()
        && !action.revisions().isEmpty()
        && !released(action).contains(action.revisions().getLast());
  }
}
