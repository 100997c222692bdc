package dev.unpick.model.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.unpick.model.ActionId;
import java.util.Locale;

/** An order about recorded actions. A repair applies a list of them on top of all earlier ones. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Ruling {
  /**
   * Cancels the requests by or through a principal or grant, with {@code since <= time < until}.
   */
  record Revoke(String principal, long sinceMicros, long untilMicros) implements Ruling {
    public boolean covers(Action action) {
      return action.origin() instanceof Origin.Request request
          && request.isBy(principal)
          && sinceMicros <= action.wallMicros()
          && action.wallMicros() < untilMicros;
    }
  }

  /** Ends every earlier revocation of a principal. */
  record Reinstate(String principal) implements Ruling {}

  /**
   * A decision about one action, replacing any earlier one. It does not bring back an action that
   * is revoked or withdrawn.
   *
   * @param input the replacement, or empty; keeping an action keeps its earlier replacement too
   * @param seen for {@link Choice#KEEP}, the {@link Doubt#seen} that was shown; otherwise 0
   */
  record Verdict(ActionId action, Choice choice, String input, long seen) implements Ruling {
    /** Lets a call run that is too deep. It replaces nothing, so the input stays its parent's. */
    public static Verdict run(ActionId action) {
      return new Verdict(action, Choice.REPLACE, "", 0);
    }

    /** The choice as its decider gave it. */
    public String word() {
      return equals(run(action)) ? "run" : choice.name().toLowerCase(Locale.ROOT);
    }
  }

  /** What a decision does. Replacing the input also drops the citations: the decider vouches. */
  enum Choice {
    KEEP,
    UNDO,
    REPLACE
  }
}
