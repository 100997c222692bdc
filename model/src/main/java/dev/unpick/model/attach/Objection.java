package dev.unpick.model.attach;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Change;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Why a person must look at a reported action. It is the action's answer, so it comes and goes with
 * the values that the action meets, live and in any replay.
 *
 * @param wrong what the database held ({@code before}), and what is right ({@code after})
 * @param met where rules are followed, stands for the values that it met, however it is recast
 */
public record Objection(String subject, String detail, List<Change> wrong, @Nullable String met) {
  /** The subject of work whose derived values the rules have given anew. */
  public static final String EXPLAINED = "+explained";

  /** Before a column whose rule did not give what was written. */
  public static final String UNEXPLAINED = "+unexplained:";

  /** Before a column whose rule reads what was changed, and which was not written. */
  public static final String UNWRITTEN = "+unwritten:";

  /** Before the columns of an edit that wrote no wrong cell. */
  public static final String BESIDE = "+beside:";

  /** Before a table of which a row could not be sent, and after any other subject. */
  public static final String UNSENT = "+unsent:";

  /** Before a database that has lost transactions which had sent rows. */
  public static final String LOST = "+lost:";

  /** Before a wrong column that it may have assigned the value that was there. */
  public static final String PERHAPS_SET = "+perhaps-set:";

  public Objection(String subject, String detail) {
    this(subject, detail, List.of(), null);
  }

  /** One question for both, so that an answer to either alone does not cover it. */
  Objection and(Objection unsent) {
    return new Objection(
        subject + unsent.subject,
        detail + ". " + unsent.detail,
        wrong,
        met == null ? null : Long.toHexString(Hashes.of(0, met + unsent.detail)));
  }

  /** What is asked about those with a subject, unless that is just a wrong field. */
  public static @Nullable String question(String subject) {
    int unsent = subject.indexOf(UNSENT);
    if (unsent > 0) {
      String first = subject.substring(0, unsent);
      return requireNonNullElse(question(first), "Met a wrong value of " + first)
          + ". "
          + question(subject.substring(unsent));
    }
    String named = subject.substring(subject.indexOf(':') + 1);
    return switch (subject.substring(0, subject.length() - named.length())) {
      case UNEXPLAINED ->
          "Wrote %s, which its rule does not explain, and may rest on a wrong value"
              .formatted(named);
      case UNWRITTEN ->
          "Changed what %s is made of, and did not write it. Unless the application does so later, it lacks that change"
              .formatted(named);
      case BESIDE -> "Wrote only %s, which was not wrong, beside a value that was".formatted(named);
      case PERHAPS_SET ->
          "May have assigned %s the wrong value that it had. Its SQL does not show which"
              .formatted(named);
      case UNSENT ->
          "Inserted a row in %s that could not be sent. Insert a sound one in its place"
              .formatted(named);
      case LOST ->
          "%s may have lost rows that it had sent, as in a restore. Their calls stand. Undo those that should not"
              .formatted(named);
      default ->
          subject.equals(EXPLAINED)
              ? "Rested on wrong values, and the rules have worked its derived columns out again"
              : null;
    };
  }

  /** Null unless the action is a reported one, and this run of it has a question. */
  public static @Nullable Objection of(Action action, Run run) {
    return action.isReported() && run.isDone() && !run.answer().isEmpty()
        ? Json.read(run.answer(), Objection.class)
        : null;
  }

  /** The same as a doubt. The predicate says whether a question has been kept. */
  public static @Nullable Doubt doubt(Action action, Run run, LongPredicate isKept) {
    Objection question = of(action, run);
    if (question == null) {
      return null;
    }
    long seen = Hashes.of(action.position().hash(), run.answer());

    return new Doubt(
        Doubt.Cause.WRONG_ROW, question.subject, question.detail, seen, isKept.test(seen));
  }

  /** Stands for the question that is an answer. */
  public static String mark(String answer) {
    String met = answer.isEmpty() ? null : Json.read(answer, Objection.class).met;
    return met != null ? met : Long.toHexString(Hashes.of(0, answer));
  }
}
