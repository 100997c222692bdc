package dev.unpick.lab.postgres;

/**
 * How the requests that travel together on one connection commit. In every case none is
 * acknowledged before it is on two disks.
 */
public enum Commits {
  /** Each is a transaction, and waits for the quorum before the next begins. */
  SYNCED,

  /** Each is a transaction, and they wait for the quorum together. */
  PIPELINED,

  /** They share one transaction, as Unpick's share one log entry. */
  GROUPED
}
