package dev.unpick.core.outbox;

/** Why an outside effect awaits a decision. */
public enum Cause {
  /** It first appeared in a repair, long after its time. */
  LATE,
  /** It was sent and is wrong, and its kind declares no compensation. */
  NO_COMPENSATION,
  /** The service's code failed to make the reversal or correction. */
  COMPENSATION_THREW,
  /** The receiver refused it for good. */
  REFUSED,
  /** It may or may not have arrived, and there is no safe way to find out. */
  OUTCOME_UNKNOWN,
  /** It certainly has not arrived, after all its retries. */
  UNREACHABLE,
  /** A compensation that had been confirmed has since failed. */
  FAILED_LATER,
  /** No release that this node has declares its kind. */
  KIND_MISSING,
  /** It is right, but a person has left the wrong one standing that it was to replace. */
  REPLACES_LEFT,
  /** A person had decided against its last step, and a repair has changed it since. */
  LEFT_BEFORE,
  /**
   * An earlier release sent it, while its kind moved to another receiver, and did not note where.
   */
  RECEIVER_UNKNOWN,
  /** An earlier release corrected it, perhaps in a message that has since failed. */
  MAYBE_FAILED,
  /** A step that a person had called lost has turned out to have been carried out. */
  NOT_LOST,
  /** A resume or a restore has lost the record of what may have been done about it. */
  MAYBE_SENT,

  /** An earlier release both reversed a posting, and let a person undo or amend it. */
  TAKEN_BACK_TWICE,
  /** It is to be taken back, and a resume or a restore has lost the key that it left under. */
  KEY_UNKNOWN,
  /** It is a message that may tell of a step which a person has decided against. */
  TELLS_OF_LEFT,
  /** A repair has changed it while an earlier step's money was in question. */
  ASKED_BEFORE,
  /** As {@link #MAYBE_SENT}, but a repair has changed it again, so no one step is in question. */
  HOLDING_UNKNOWN;

  /** Whether {@link LostHoldings} asks it. */
  boolean isOfLoss() {
    return this == MAYBE_SENT || this == HOLDING_UNKNOWN || this == KEY_UNKNOWN;
  }
}
