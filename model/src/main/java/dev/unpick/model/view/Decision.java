package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An action or an outside effect that awaits a decision.
 *
 * @param id the action's id, or the outside effect's
 * @param action null for an outside effect
 * @param detail why it could not be settled automatically
 * @param reads what the action saw ({@code before}) and what is right ({@code after})
 * @param inputChanges likewise for an input that its caller has corrected
 * @param input what {@code replace} would replace
 * @param undoing what {@code undo} would take back, and {@code keep} would leave
 * @param effect null for an action
 * @param seen stands for the values shown; see {@link DecisionOrder#seen}
 */
public record Decision(
    String id,
    String group,
    long repair,
    @Nullable ActionLabel action,
    String detail,
    List<Change> reads,
    List<Diff.Member> inputChanges,
    @Nullable JsonNode input,
    @Nullable Diff undoing,
    @Nullable OutsideEffect effect,
    List<DecisionGroup.Option> options,
    String seen) {
  public Decision withReads(List<Change> other) {
    return new Decision(
        id,
        group,
        repair,
        action,
        detail,
        other,
        inputChanges,
        input,
        undoing,
        effect,
        options,
        seen);
  }

  public Decision withSeen(String other) {
    return new Decision(
        id,
        group,
        repair,
        action,
        detail,
        reads,
        inputChanges,
        input,
        undoing,
        effect,
        options,
        other);
  }
}
