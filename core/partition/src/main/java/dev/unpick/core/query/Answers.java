package dev.unpick.core.query;

import dev.unpick.core.decision.CitedAnswers;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import java.util.List;
import java.util.stream.Stream;

/** Lists what an action has answered in each of its runs. See {@link CitedAnswers}. */
final class Answers {
  /** A page has many decisions, and an answer can have megabytes. */
  private static final int MOST_CHARS = 4096;

  private Answers() {}

  static Query.Said list(Evidence evidence, Query.ListAnswers query) {
    Touch touch = evidence.touch(query.plan(), query.position());
    Revised revised =
        touch == null ? evidence.parts.history().get(query.position()) : touch.revised();
    return new Query.Said(
        revised == null
            ? List.of()
            : Stream.concat(
                    Stream.of(revised.action().run()),
                    revised.revisions().stream().map(Revision::run))
                .filter(run -> run.isDone() || run.rewords(revised.action().run()))
                .filter(run -> run.answer().length() <= MOST_CHARS)
                .map(run -> run.isDone() ? run.answer() : run.rejectionAsJson())
                .distinct()
                .toList());
  }
}
