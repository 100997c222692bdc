package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.coordinator.LastSheet;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;

/** Gives a coordinator's last page another id, so that none of the partitions' pages follows it. */
final class PageGap {
  private PageGap() {}

  static Batch after(Store coordinator) {
    var staging = new Staging(coordinator, 0, 1);
    LastSheet.endChain(staging);
    ValueFormat.noteStep(staging);
    return requireNonNull(staging.seal());
  }
}
