package dev.unpick.model.attach;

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
 */
public record Objection(String subject, String detail, List<Change> wrong) {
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
    return Long.toHexString(Hashes.of(0, answer));
  }
}
