package dev.unpick.core;

import dev.unpick.core.control.Version;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;

/**
 * Numbers a partition's reports, so that the coordinator takes them for the latest. That holds even
 * after a resume has taken the partition back by some terms.
 */
final class Voice {
  private final Staging staging;
  private final long ownTerm;
  private final Register<Long> lostTerms;
  private long raisedInBatch;
  private long count;

  Voice(Staging staging, long term) {
    this.staging = staging;
    ownTerm = term;
    lostTerms = staging.register(Spaces.PACKETS, 'T', Codec.NUMBER, 0L);
  }

  long term() {
    return ownTerm + lostTerms.get();
  }

  /** It counts by time, since a leader that was lost may have had this very term. */
  Version next(long now) {
    count = Math.max(count + 1, now);
    return new Version(term(), count);
  }

  /**
   * Whether this leader is still the partition's, given the term that the coordinator has heard. A
   * higher one is a successor's, or was lost. Only in the second case can this leader commit again.
   */
  boolean isLatest(long heardTerm) {
    if (heardTerm > term()) {
      lostTerms.set(heardTerm + 1 - ownTerm);
      raisedInBatch = staging.openBatch();
    }
    return staging.committedBatch() >= raisedInBatch;
  }
}
