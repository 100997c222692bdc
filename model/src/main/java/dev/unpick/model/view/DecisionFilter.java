package dev.unpick.model.view;

import org.jspecify.annotations.Nullable;

/**
 * Which open decisions. Null matches everything.
 *
 * @param plan an unapplied plan, for what it would ask; null for what is being asked now
 * @param group a {@link DecisionGroup#id}
 * @param principal only those about its requests. For an agent, this is always the agent
 */
public record DecisionFilter(
    @Nullable Long plan, @Nullable String group, @Nullable String principal) {
  public static final DecisionFilter OPEN = new DecisionFilter(null, null, null);
}
