package dev.unpick.core.replay;

import dev.unpick.core.control.Directive;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The earlier repairs that matter to one repair's relapses, in one partition.
 *
 * @param revisited their held actions are judged again
 * @param accepted their held actions get their kept runs
 * @param stopped it takes them back, so what they published has put nothing right
 */
public record RelapseRulings(List<Long> revisited, List<Long> accepted, List<Long> stopped) {
  public static RelapseRulings of(Directive.Brief brief) {
    var all = new RelapseRulings(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Ruling ruling : Objects.requireNonNullElse(brief.onRepairs(), List.<Ruling>of())) {
      if (ruling instanceof Ruling.TakeBack back) {
        all.stopped.add(back.repair());
      } else if (ruling instanceof Ruling.Relapses held) {
        all.revisited.add(held.repair());
        if (held.accepted()) {
          all.accepted.add(held.repair());
        }
      }
    }
    return all;
  }
}
