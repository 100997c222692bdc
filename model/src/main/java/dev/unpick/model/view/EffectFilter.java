package dev.unpick.model.view;

import dev.unpick.model.history.Status;
import org.jspecify.annotations.Nullable;

/**
 * Which of a repair's effects to list. Null matches everything.
 *
 * @param status for a draft, the status that it is planned to get
 * @param drafts whether to list drafts, which can still change or vanish; null lists them only
 *     while the repair is a plan
 * @param detail whether each action comes with its values before and after
 * @param wouldSucceed whether to list only requests that stay refused, but would have succeeded
 */
public record EffectFilter(
    @Nullable String service,
    @Nullable String handler,
    @Nullable Status status,
    @Nullable Boolean drafts,
    boolean detail,
    boolean wouldSucceed) {
  public EffectFilter(
      @Nullable String service,
      @Nullable String handler,
      @Nullable Status status,
      @Nullable Boolean drafts,
      boolean detail) {
    this(service, handler, status, drafts, detail, false);
  }

  public static final EffectFilter ALL = new EffectFilter(null, null, null, null, false);

  /** Only what is certainly affected. Nothing leaves this listing, and no status in it falls. */
  public static final EffectFilter PUBLISHED = new EffectFilter(null, null, null, false, false);

  public EffectFilter detailed() {
    return new EffectFilter(service, handler, status, drafts, true, wouldSucceed);
  }
}
