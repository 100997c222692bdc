package dev.unpick.core;

/** Which live actions may not start before the next drain, since others wait for the thread. */
public enum Overtime {
  NONE,

  /** Calls and lost postings. They are stored, so waiting costs them only time. */
  QUEUED,

  /** Requests too, which are then refused. */
  ALL
}
