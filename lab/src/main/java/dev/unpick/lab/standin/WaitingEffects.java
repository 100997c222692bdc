package dev.unpick.lab.standin;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The outside effects that are still pending in a cluster that is at rest.
 *
 * @param needless those that name no open decision, and no other pending effect, as their reason
 */
public record WaitingEffects(List<OutsideEffect> all, List<OutsideEffect> needless) {
  private static final Pattern REASON =
      Pattern.compile("^Waits for the (?:decision about|outside effect) (.+?), which");

  public static WaitingEffects of(Inspector inspector, List<RepairView> repairs) {
    var pending = new ArrayList<OutsideEffect>();
    var filter = new EffectFilter(null, null, Status.PENDING, false, false);
    for (RepairView repair : repairs) {
      Page.forEach(paging -> inspector.outside(repair.id(), filter, paging), pending::add);
    }
    var open = new HashSet<String>();
    pending.forEach(effect -> open.add(effect.id()));
    Page.forEach(
        paging -> inspector.decisions(DecisionFilter.OPEN, paging), it -> open.add(it.id()));
    return new WaitingEffects(
        pending,
        pending.stream()
            .filter(
                effect ->
                    REASON
                        .matcher(effect.note())
                        .results()
                        .noneMatch(reason -> open.contains(reason.group(1))))
            .toList());
  }
}
