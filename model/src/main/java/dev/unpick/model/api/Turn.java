package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.Enums;

/**
 * How a repair stands to one that was approved before it.
 *
 * @param text the same in a sentence
 */
public record Turn(long ahead, Reason reason, String text) {
  public static Turn of(long ahead, Reason reason) {
    return new Turn(ahead, reason, reason.sentence.formatted(ahead) + ".");
  }

  /** Whether it goes first, or why not. */
  public enum Reason {
    OVERTAKES("It overtakes repair %d, and counts as the earlier"),
    NEXT("It waits for a turn beside repair %d"),
    SHARED_VALUE("It waits for repair %d, which has already settled a value that it needs"),
    TOO_LARGE("It waits for repair %d, since it is too large to overtake"),
    RELATED_ORDER("It waits for repair %d, since their orders must stay in sequence"),
    ABSENT_SERVICE("It waits for repair %d, or until a service that it needs is back");

    private final String sentence;

    Reason(String sentence) {
      this.sentence = sentence;
    }

    @JsonValue
    @Override
    public String toString() {
      return Enums.word(this);
    }
  }
}
