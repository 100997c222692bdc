package dev.unpick.model.view;

import org.jspecify.annotations.Nullable;

/**
 * A saved decision.
 *
 * @param count how many this call decided
 * @param repair the plan that took the verdicts, or the follow-up repair that applies them; null
 *     for outside effects, which need none
 * @param remaining how many are left: they did not fit into one order, or into its earlier try
 * @param repeated an earlier try under the same key had been saved, and its count is not known
 * @param refusal why a partition has settled none of its outside effects, though others have
 */
public record Decided(
    long count, @Nullable Long repair, long remaining, boolean repeated, @Nullable String refusal) {
  public Decided(long count, @Nullable Long repair, long remaining, boolean repeated) {
    this(count, repair, remaining, repeated, null);
  }
}
