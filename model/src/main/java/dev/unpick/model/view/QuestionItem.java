package dev.unpick.model.view;

import dev.unpick.model.ActionId;
import org.jspecify.annotations.Nullable;

/**
 * One item in the list of a repair's question.
 *
 * @param action null if it is about no action
 * @param label null unless the group that has listed the action also has its record
 * @param likely whether it is among those that are listed first
 * @param undone whether the action is cancelled by now
 * @param wrong when the attached database's values that it names were wrong, if it names any
 */
public record QuestionItem(
    @Nullable ActionId action,
    @Nullable ActionLabel label,
    String note,
    boolean likely,
    boolean undone,
    @Nullable TimeRange wrong) {}
