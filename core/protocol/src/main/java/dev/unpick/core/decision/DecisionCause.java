package dev.unpick.core.decision;

import dev.unpick.model.Enums;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.view.DecisionGroup.Option;
import java.util.List;

/** Every reason for which a person is asked, with the question and the choices. */
public enum DecisionCause {
  CITED_READ_CHANGED("Made after reading %s, which was wrong"),
  FACT_CHANGED("Records something that really happened, and %s was wrong"),
  NOW_REJECTED("Succeeded, but would be rejected with the right values"),
  NOW_THROWS("Succeeded, but its handler fails with the right values"),
  HANDLER_MISSING("Cannot be run: its code is missing. It runs by itself if that comes"),
  ROW_MISSING("Edits a row that no longer exists"),
  FIXED_BY_HAND("May have been to put %s right by hand, and would then count twice"),
  ROW_INCOMPLETE("Brings back a row from before %s was added"),
  TOO_DEEP("Ends a chain of calls that a replay made too deep"),
  CALL_FAILED("Is a call whose handler failed, so it has had no effect"),
  MAYBE_SLIPPED("May have been made after its principal was revoked"),
  CODE_UNKEPT("Ran with code that was not kept, and may have been edited since"),
  RUN_LOST("A resume or a restore has lost its first run, or what sent it"),
  READ_LOST("Looked up %s, and a resume or a restore has lost that write"),
  WRONG_ROW("May rest on %s, which was wrong"),
  MAYBE_STALE("May rest on a read that had been repaired, since its task is shared"),
  ANSWER_CHANGED("Is a posting that now answers otherwise, and its sender has the earlier answer"),

  LATE("Should have gone out, but it is now late"),
  NO_COMPENSATION("Went out wrong, and cannot be taken back automatically"),
  COMPENSATION_THREW("Went out wrong, and the service failed to make the compensation"),
  REFUSED("Refused by the receiver"),
  OUTCOME_UNKNOWN("May or may not have reached the receiver"),
  UNREACHABLE("Could not be delivered"),
  FAILED_LATER("Was compensated, but the compensation has since failed"),
  KIND_MISSING("Is of a kind whose code is missing. It goes on by itself if that comes"),
  REPLACES_LEFT("Is right, but the wrong one that it replaces was left standing"),
  LEFT_BEFORE("Was left as it is, and a repair has changed it since"),
  ASKED_BEFORE("A repair has changed it while an earlier step was in question"),
  RECEIVER_UNKNOWN("Went to one of several receivers, and the record does not say which"),
  MAYBE_FAILED("May have been corrected by a message that has since failed"),
  NOT_LOST("Was called lost, but has been carried out after all"),
  MAYBE_SENT("May have been put right already, in what a resume or a restore has lost"),
  HOLDING_UNKNOWN("May stand in any of its forms, since a resume or a restore has lost its steps"),
  TAKEN_BACK_TWICE("Was reversed, and also undone or amended by a person"),
  KEY_UNKNOWN("Is to be taken back, and a resume or a restore has lost the key that it left under"),
  TELLS_OF_LEFT("May tell of an outside effect that was left as it is, and so be untrue");

  private static final Option KEEP =
      new Option(
          "keep",
          "The results that it has now stand, and a missing row that it wrote to is created with"
              + " those fields. You are asked again if another repair changes what it read.");
  private static final Option KEEP_WITHOUT_ROW =
      new Option("keep", "The row is created again, with only the fields that this edit set.");
  private static final Option KEEP_AS_RESTORED =
      new Option(
          "keep", "You have filled the field in, or the row needs no value. Nothing else changes.");
  private static final Option KEEP_AS_ANSWERED =
      new Option(
          "keep",
          "You have amended the action that took its answer, or that needs no change. Nothing else"
              + " changes.");
  private static final Option KEEP_AS_EARLIER =
      new Option("keep", "It came before the order, or is sound all the same. Nothing changes.");
  private static final Option KEEP_WRITTEN =
      new Option(
          "keep",
          "What it wrote stands, but for the cells that rules have worked out again, and its"
              + " updates of rows that are now gone.");

  private static final Option RECAST =
      new Option(
          "replace",
          "With the input {\"as\": \"changes\"}, columns that it saved unchanged are repaired. With"
              + " {\"as\": \"adds\"}, its changes to numbers also count as differences. With"
              + " {\"as\": \"rows\"}, the rows that it updated stand whole, as it left them. With"
              + " {\"as\": \"rules\"}, each derived column that it wrote gets the result of its"
              + " rule.");
  private static final Option UNDO =
      new Option(
          "undo",
          "Its writes are taken back, its outside effects are compensated, and what depends on it"
              + " is repaired.");
  private static final Option REPLACE =
      new Option(
          "replace",
          "It runs again at its own time with the input that you give, and what depends on it is"
              + " repaired.");
  private static final Option RERUN =
      new Option(
          "rerun",
          "Its input was sound. It runs again at its own time on the right values, and what depends"
              + " on it is repaired.");
  private static final Option RUN =
      new Option(
          "run",
          "It runs, and the chain may grow twice as deep before you are asked again. Check first"
              + " that it is no endless loop.");
  private static final Option RUN_AGAIN =
      new Option(
          "run",
          "It runs again at its own time, with the code that is active now, and what depends on it"
              + " is repaired.");
  private static final Option RUN_AS_LOADED =
      new Option(
          "run",
          "That version has not been edited since. It runs again at its own time, and what depends"
              + " on it is repaired.");
  private static final Option RUN_ON_WHAT_IS_LEFT =
      new Option(
          "run",
          "The write was wrong. It runs again at its own time without that, and what depends on it"
              + " is repaired.");
  private static final Option KEEP_UNRUN =
      new Option("keep", "The chain stays as it is, and this call is not run now.");
  private static final Option HAPPENED =
      new Option(
          "happened",
          "You have checked that it was carried out, or did it by hand. Nothing is sent for this"
              + " step.");
  private static final Option SEND = new Option("send", "It is sent now, or tried again.");
  private static final Option SEND_IN_DOUBT =
      new Option(
          "send",
          "The same request is made again, even if a repair has since found it wrong. If the first"
              + " did arrive, a receiver that does not deduplicate has it twice.");
  private static final Option SEND_BESIDE =
      new Option("send", "It is sent now. The receiver then has both.");
  private static final Option SEND_THERE =
      new Option(
          "send",
          "It goes on at the receiver that you name, or else at the one of its action's time.");
  private static final Option SEND_FOR_KEY =
      new Option("send", "It is taken back under the key that you give, or else the one shown.");
  private static final Option SEND_AS_SHOWN =
      new Option(
          "send",
          "You have checked that the receiver holds just what is shown as sent, under the key that"
              + " is shown or that you give. It is put right from there.");
  private static final Option HOLDS =
      new Option(
          "holds",
          "You say what the receiver holds, and it is put right from there. Said of the group, that"
              + " also serves later repairs.");
  private static final Option LOST =
      new Option(
          "lost",
          "You have checked that it was not carried out, and never will be. Whatever is right by"
              + " now is sent.");
  private static final Option LEAVE =
      new Option("leave", "This step is not made. The receiver keeps what it has.");

  private final String question;

  DecisionCause(String question) {
    this.question = question;
  }

  public static DecisionCause of(Doubt.Cause cause) {
    return valueOf(cause.name());
  }

  public boolean isOutside() {
    return compareTo(LATE) >= 0;
  }

  String question(String subject) {
    String ofRules = this == WRONG_ROW ? Objection.question(subject) : null;
    return ofRules != null ? ofRules : question.formatted(subject.isEmpty() ? "a value" : subject);
  }

  public List<Option> options() {
    return switch (this) {
      case CITED_READ_CHANGED, FACT_CHANGED -> List.of(KEEP, UNDO, REPLACE, RERUN);
      case NOW_REJECTED, FIXED_BY_HAND, RUN_LOST, MAYBE_STALE -> List.of(KEEP, UNDO, REPLACE);
      case NOW_THROWS, CALL_FAILED -> List.of(KEEP, UNDO, REPLACE, RUN_AGAIN);
      case WRONG_ROW -> List.of(KEEP_WRITTEN, UNDO, RECAST);

      case HANDLER_MISSING -> List.of(KEEP, UNDO);
      case MAYBE_SLIPPED -> List.of(KEEP_AS_EARLIER, UNDO);
      case ROW_INCOMPLETE -> List.of(KEEP_AS_RESTORED);
      case ANSWER_CHANGED -> List.of(KEEP_AS_ANSWERED);
      case READ_LOST -> List.of(KEEP, RUN_ON_WHAT_IS_LEFT, UNDO, REPLACE);
      case CODE_UNKEPT -> List.of(RUN_AS_LOADED, KEEP, UNDO, REPLACE);
      case TOO_DEEP -> List.of(RUN, KEEP_UNRUN, UNDO);
      case ROW_MISSING -> List.of(KEEP_WITHOUT_ROW, UNDO);
      case NO_COMPENSATION, KIND_MISSING -> List.of(HAPPENED, LEAVE);
      case OUTCOME_UNKNOWN -> List.of(HAPPENED, SEND_IN_DOUBT, LEAVE, LOST);
      case REPLACES_LEFT -> List.of(HAPPENED, SEND_BESIDE, LEAVE);
      case MAYBE_SENT -> List.of(HAPPENED, SEND_AS_SHOWN, HOLDS, LEAVE);
      case HOLDING_UNKNOWN -> List.of(HOLDS, LEAVE);
      case KEY_UNKNOWN -> List.of(HAPPENED, SEND_FOR_KEY, HOLDS, LEAVE);
      case RECEIVER_UNKNOWN -> List.of(HAPPENED, SEND_THERE, LEAVE);
      case LATE,
          COMPENSATION_THREW,
          REFUSED,
          UNREACHABLE,
          FAILED_LATER,
          LEFT_BEFORE,
          ASKED_BEFORE,
          MAYBE_FAILED,
          NOT_LOST,
          TELLS_OF_LEFT,
          TAKEN_BACK_TWICE ->
          List.of(HAPPENED, SEND, LEAVE);
    };
  }

  @Override
  public String toString() {
    return Enums.word(this);
  }
}
