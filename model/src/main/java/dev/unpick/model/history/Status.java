package dev.unpick.model.history;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.Enums;

/** Where an affected action or outside effect stands in one repair. Its rank never falls. */
public enum Status {
  PENDING(0),
  AWAITING_DECISION(1),
  UNDONE(2),
  RE_EXECUTED(2),
  COMPENSATED(2),
  /** A person has let it stand, though it may rest on wrong values. */
  KEPT(2);

  private final int rank;

  Status(int rank) {
    this.rank = rank;
  }

  public int rank() {
    return rank;
  }

  @JsonValue
  @Override
  public String toString() {
    return Enums.word(this);
  }
}
