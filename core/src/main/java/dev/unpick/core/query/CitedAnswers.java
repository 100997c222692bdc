package dev.unpick.core.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Change;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A citation holds only an answer's hash. So the citing partition describes a changed answer by its
 * hashes, the answering one lists what the action has said, and whoever asked both joins them.
 */
public final class CitedAnswers {
  /** Completes a service's name to that of the table which stands for its answers. */
  static final String TABLE = ".$answer";

  /** A page has many decisions, and an answer can have megabytes. */
  private static final int MOST_CHARS = 4096;

  private static final String HASH = "hash";

  private CitedAnswers() {}

  static Change change(Words words, Reads.Remote saw, Reads.Remote right) {
    return new Change(
        words.service(saw.partition()) + TABLE,
        new ActionId(saw.partition(), Position.parse(saw.row().key())).toString(),
        "answer",
        hashed(saw.values()),
        hashed(right.values()),
        false);
  }

  private static @Nullable JsonNode hashed(Cells cells) {
    return cells.get(1) instanceof Value.Whole(long hash)
        ? ((ObjectNode) Change.unknown()).put(HASH, Long.toHexString(hash))
        : null;
  }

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

  /** The action whose answer has changed, or null if the change is a cell's. */
  public static @Nullable ActionId source(Change change) {
    return change.table().endsWith(TABLE) ? ActionId.parse(change.key()) : null;
  }

  /** A value stays unknown unless one of the answers has its hash. */
  public static Change fill(Change change, List<String> answers) {
    return new Change(
        change.table(),
        change.key(),
        change.field(),
        find(change.before(), answers),
        find(change.after(), answers),
        false);
  }

  private static @Nullable JsonNode find(@Nullable JsonNode hashed, List<String> answers) {
    if (hashed == null) {
      return null;
    }
    for (String answer : answers) {
      if (hashed.equals(hashed(Run.answerCells(answer)))) {
        try {
          return answer.isEmpty() ? null : Words.shown(answer);
        } catch (IllegalArgumentException _) {
          break; // It is nested deeper, or has longer numbers, than we read.
        }
      }
    }
    return Change.unknown();
  }
}
