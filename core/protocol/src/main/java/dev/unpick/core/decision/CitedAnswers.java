package dev.unpick.core.decision;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Blanks;
import dev.unpick.model.view.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A citation holds only an answer's hash. So the citing partition describes a changed answer by its
 * hashes, the answering one lists what the action has said, and whoever asked both joins them.
 */
public final class CitedAnswers {
  /** Completes a service's name to that of the table which stands for its answers. */
  public static final String TABLE = Blanks.ANSWERS;

  private static final String HASH = "hash";

  private CitedAnswers() {}

  public static Change change(String service, Reads.Remote saw, Reads.Remote right) {
    return new Change(
        service + TABLE,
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
          return answer.isEmpty() ? null : Json.treeOrText(answer);
        } catch (IllegalArgumentException _) {
          break; // It is nested deeper, or has longer numbers, than we read.
        }
      }
    }
    return Change.unknown();
  }
}
