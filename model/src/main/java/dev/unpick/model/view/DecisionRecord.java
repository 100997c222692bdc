package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import org.jspecify.annotations.Nullable;

/**
 * What somebody decided about one action.
 *
 * @param repair the one that applies it
 * @param choice keep, undo, replace, rerun, run, reconsider (to take a decision back) or retry
 * @param input the new input, for a replacement
 * @param order who decided, why and when. Null if release 0.3.0 took several orders for one plan
 */
public record DecisionRecord(
    long repair,
    ActionId action,
    String choice,
    @Nullable JsonNode input,
    RepairView.@Nullable Order order)
    implements AuditLine {}
