package dev.unpick.core.repair;

import dev.unpick.model.Position;

/** Finds visits for an epoch's queue, a slice at a time on the partition's thread. */
interface WorkSource {
  /** It will queue nothing before this, which holds the frontier. The end, once it is through. */
  Position lowMark();

  /** Does a slice if it can. Returns whether to ask again without waiting for a job to end. */
  boolean work(boolean queueIsFull);
}
