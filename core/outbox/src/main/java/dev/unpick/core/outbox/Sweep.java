package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One pass over a queue, a page at a time, after what its effects wait for may have come. */
final class Sweep {
  private final OutboxStore store;
  private final Stage stage;
  private @Nullable EffectId cursor;

  /** A new leader cannot know whether the last one got to the end. */
  private boolean isDue = true;

  /** More has come since this pass began. */
  private boolean isDueAgain;

  Sweep(OutboxStore store, Stage stage) {
    this.store = store;
    this.stage = stage;
  }

  /** A pass that has begun is finished first, or steady news would keep it from the queue's end. */
  void restart() {
    isDueAgain = cursor != null;
    isDue = true;
  }

  boolean isDue() {
    return isDue;
  }

  /** Visits a page, for as long as the visitor returns true. Returns whether there is more. */
  boolean advance(int limit, Predicate<EffectId> visitor) {
    if (!isDue) {
      return false;
    }
    List<EffectId> page = store.queues.page(stage, 0, cursor, limit);
    for (EffectId id : page) {
      cursor = id;
      if (!visitor.test(id)) {
        return true;
      }
    }
    if (page.size() < limit) {
      cursor = null;
      isDue = isDueAgain;
      isDueAgain = false;
    }
    return isDue;
  }
}
