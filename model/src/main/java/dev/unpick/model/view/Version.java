package dev.unpick.model.view;

import dev.unpick.model.history.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One action's part in a row's history.
 *
 * @param writes what it does to the cells now: {@code before} is the value that it replaces
 * @param original what it did when it first ran, if a repair has touched it; otherwise null
 * @param repairs oldest first
 */
public record Version(
    ActionLabel action, List<Change> writes, @Nullable List<Change> original, List<Mark> repairs) {
  /** What one repair made of the action. */
  public record Mark(long repair, Status status) {}
}
