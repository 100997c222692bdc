package dev.unpick.model.view;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One choice for a whole group, or for some decisions by id. Give exactly one of the two.
 *
 * @param choice one of the group's options: {@code keep}, {@code undo}, {@code replace}, {@code
 *     rerun} or {@code run} for actions
 * @param plan the unapplied plan to decide on; null to apply the choice in a follow-up repair
 * @param input for {@code replace}: the members to set in each input. Objects are merged
 * @param seen from the group as it was shown, or from each decision, joined by commas. The order
 *     then leaves out members that came later, and is refused if those shown have changed. Without
 *     it, a keep or a word about an effect is refused wherever something else may have been shown
 * @param idempotencyKey makes a retry safe; the client fills it in
 * @param cascade with {@code undo} and a group: also undo each new member that this causes, until
 *     there is none. With {@code replace}, the same for an attached database's transactions. That
 *     is drafted as a plan, for an operator to apply
 */
public record DecisionOrder(
    String choice,
    String reason,
    @Nullable Long plan,
    @Nullable String group,
    @Nullable List<String> ids,
    @Nullable ObjectNode input,
    @Nullable String seen,
    @Nullable String idempotencyKey,
    @Nullable Boolean cascade) {
  public static DecisionOrder ofGroup(String choice, String reason, String group) {
    return new DecisionOrder(choice, reason, null, group, null, null, null, null, null);
  }

  public static DecisionOrder of(String choice, String reason, List<String> ids) {
    return new DecisionOrder(choice, reason, null, null, ids, null, null, null, null);
  }

  public DecisionOrder onPlan(@Nullable Long other) {
    return new DecisionOrder(
        choice, reason, other, group, ids, input, seen, idempotencyKey, cascade);
  }

  public DecisionOrder withInput(@Nullable ObjectNode patch) {
    return new DecisionOrder(
        choice, reason, plan, group, ids, patch, seen, idempotencyKey, cascade);
  }

  public DecisionOrder asSeen(@Nullable String other) {
    return new DecisionOrder(
        choice, reason, plan, group, ids, input, other, idempotencyKey, cascade);
  }

  public DecisionOrder withKey(String key) {
    return new DecisionOrder(choice, reason, plan, group, ids, input, seen, key, cascade);
  }

  public DecisionOrder cascading() {
    return new DecisionOrder(choice, reason, plan, group, ids, input, seen, idempotencyKey, true);
  }
}
