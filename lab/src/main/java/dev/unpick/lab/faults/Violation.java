package dev.unpick.lab.faults;

import java.util.Locale;

/** The ways of breaking a promise that show while the cluster runs, or between its replicas. */
enum Violation {
  /** A read that no single order of its register's reads and writes explains. */
  NONLINEARIZABLE_READS,
  /** A read that saw a value outside the closure changed, or its row missing. */
  WRONG_READS_MEANWHILE,
  /** An operator's order that was acknowledged and is gone, or a finished repair that reopened. */
  LOST_ORDERS,
  /** A write that was refused for good and is stored, or refused for a reason that cannot hold. */
  WRONG_REFUSALS,
  /** A write that was acknowledged although every partition had confirmed its author's block. */
  WRITES_WHILE_BLOCKED,
  /** A saved write that was repeated under its key, and got another answer. */
  CHANGED_ANSWERS,
  /** A record that lacks a grant behind its request, or the input that a decision gave. */
  WRONG_RECORDS,
  /** A change feed that lost a cursor, lagged although it had caught up, or left a wrong copy. */
  WRONG_FEED,
  /**
   * A row that is not as a narrowed revocation, a stop, an unblocking or an amendment must leave
   * it.
   */
  WRONG_PRECISE_REPAIRS,
  /** An erased row that is back, or whose history is shown. */
  WRONG_ERASURES,
  STATUS_REGRESSIONS,
  NEEDLESS_DECISIONS,
  /** A write that was kept waiting although its partition had a working majority. */
  STALLED_WRITES,
  /** A group or a repair that did not recover once its faults were over. */
  HANGS,
  /** A listing or a part of a repair that waited for a service which it does not need. */
  HELD_UP_BY_OUTAGES,
  /** A node's process that ended by itself. */
  UNEXPECTED_EXITS,
  /** A bug that a node logged and survived. */
  INTERNAL_ERRORS,
  DIVERGED_REPLICAS;

  String field() {
    return name().toLowerCase(Locale.ROOT);
  }
}
