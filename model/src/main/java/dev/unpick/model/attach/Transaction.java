package dev.unpick.model.attach;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of a transaction's action.
 *
 * @param suspect why it is asked about whatever the cells hold, if it is
 * @param as set by a decision
 * @param vouched with it: the {@linkplain Objection#mark mark} of the question that it answered
 * @param ruled null if release 0.6.0 or an earlier one recorded it
 */
public record Transaction(
    String db,
    long journal,
    long number,
    long xid,
    int part,
    boolean last,
    List<RowChange> rows,
    @Nullable Objection suspect,
    @Nullable Recast as,
    @Nullable String vouched,
    @Nullable Ruled ruled) {
  /** The number of one that stands for no transaction, and only carries a question. */
  public static final long NOTICE = 0;

  /** The rows are those that the question names, so that an erasure of one hides it. */
  public static Transaction notice(long journal, Objection question, List<RowChange> rows) {
    return new Transaction(
        Attached.KEY, journal, NOTICE, 0, 0, true, rows, question, null, null, null);
  }

  /**
   * The changes to the input, for a decision that recasts it. The answer is that of the run which
   * was asked about.
   */
  public String recasting(ObjectNode given, String answer) {
    if (given.size() != 1
        || !List.of("changes", "adds", "rows", "rules").contains(given.path("as").asText())) {
      throw new IllegalArgumentException(
          "A database's transaction takes only the input {\"as\": \"changes\"}, {\"as\":"
              + " \"adds\"}, {\"as\": \"rows\"} or {\"as\": \"rules\"}");
    }
    if (given.path("as").asText().equals("rules") && lacksAResult(answer)) {
      throw new IllegalArgumentException(
          "A rule has no result for what this transaction wrote, since not all that it reads is"
              + " known. Put those values right by hand, check what was sent from them, and then"
              + " keep it");
    }
    return Json.write(given.deepCopy().put("vouched", Objection.mark(answer)));
  }

  private boolean lacksAResult(String answer) {
    return number == NOTICE
        || answer.contains(Rederiver.NO_RESULT)
        || (ruled != null && ruled.derivations().stream().anyMatch(it -> !it.fit().hasSources()));
  }

  /** With only the cells whose values {@link Recast#ADDS} can change. */
  public Transaction numbersSet() {
    var updates = new ArrayList<RowChange>();
    for (RowChange row : rows) {
      if (row.op() == RowChange.Op.UPDATE) {
        List<CellChange> cells =
            row.cells().stream()
                .filter(it -> it.scale() != null && it.how() == CellChange.How.SET)
                .toList();
        updates.add(new RowChange(row.table(), row.id(), row.key(), row.op(), cells));
      }
    }
    return new Transaction(
        db, journal, number, xid, part, last, updates, suspect, Recast.ADDS, vouched, null);
  }

  /** Refuses an order about an action whose transaction has parts that are still to come. */
  public static Refusal incomplete(String id) {
    return new Refusal(
        Problem.CONFLICT,
        id
            + " is part of a transaction that the adapter has not yet reported whole. Try again"
            + " when it has");
  }
}
