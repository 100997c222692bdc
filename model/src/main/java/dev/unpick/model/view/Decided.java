package dev.unpick.model.view;

import org.jspecify.annotations.Nullable;

/**
 * A saved decision.
 *
 * @param count how many this call decided, which may be none if it was a retry
 * @param repair the plan that took the verdicts, or the follow-up repair that applies them; null
 *     for outside effects, which need none
 * @param remaining how many of the group did not fit into one order
 */
public record Decided(long count, @Nullable Long repair, long remaining) {}
