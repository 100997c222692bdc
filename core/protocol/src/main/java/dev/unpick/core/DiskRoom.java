package dev.unpick.core;

/** What a group's disks have room for just now, of the work that no caller waits for. */
public enum DiskRoom {
  ENOUGH,
  /** Repairs, calls and postings wait. */
  SCARCE,
  /** Nor does it take in what other groups send for them, which they then send again. */
  NONE
}
