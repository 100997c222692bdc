package dev.unpick.model.view;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's last restore has left for people to do.
 *
 * @param cutMicros the commit time that it went back to; 0 if it was never restored
 * @param held whether outside effects still wait for an operator's word
 * @param revocations those that were ordered after the cut, and have not been ordered again
 * @param unread while effects are held, why some later orders may be unknown: a line for each part
 *     of the backup that could not be read
 */
public record RestoreStatus(
    long cutMicros,
    long restoredMicros,
    boolean held,
    List<LaterRevocation> revocations,
    @Nullable List<String> unread) {
  public static final RestoreStatus NONE = new RestoreStatus(0, 0, false, List.of());

  public RestoreStatus(
      long cutMicros, long restoredMicros, boolean held, List<LaterRevocation> revocations) {
    this(cutMicros, restoredMicros, held, revocations, List.of());
  }

  /** Release 0.7.0 stored none. */
  @Override
  public List<String> unread() {
    return requireNonNullElse(unread, List.of());
  }

  /**
   * A revocation that the restore has lost. The bounds are null where it had none.
   *
   * @param applied false if its repair was not done, so that the principal was only blocked
   * @param earlierRepair the last that had revoked the principal by the cut, or 0
   */
  public record LaterRevocation(
      String principal,
      boolean applied,
      @Nullable Long sinceMicros,
      @Nullable Long untilMicros,
      @Nullable Selector only,
      long earlierRepair) {}

  /**
   * An outside effect that was open at the cut, and so may have left since.
   *
   * @param key that of its open step, or null if it had begun none
   */
  public record OpenEffect(
      EffectId id, String kind, String reference, String payload, @Nullable String key) {}
}
