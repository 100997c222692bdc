package dev.unpick.model.view;

import dev.unpick.model.history.Status;
import org.jspecify.annotations.Nullable;

/**
 * An action in a repair's closure.
 *
 * @param status pending for a draft. One that awaited a decision has the status of the first later
 *     revision that resolved it
 * @param planned for a draft, the status that it would be published with
 * @param note why it awaits a decision, or is rejected; otherwise empty
 * @param wouldSucceed whether it is a request that stays refused, but would have succeeded
 * @param diff only if details were asked for
 */
public record AffectedAction(
    ActionLabel action,
    Status status,
    @Nullable Status planned,
    String note,
    boolean wouldSucceed,
    @Nullable Diff diff,
    @Nullable Resolution resolution)
    implements AuditLine {
  /** The later repair that settled its question, and with details what that changed. */
  public record Resolution(long repair, @Nullable Diff diff) {}

  /** Its status, or the one that it is planned to get. */
  public Status outcome() {
    return planned == null ? status : planned;
  }
}
