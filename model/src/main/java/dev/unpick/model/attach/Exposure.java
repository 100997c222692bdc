package dev.unpick.model.attach;

import dev.unpick.model.api.Question;
import java.time.Instant;
import java.util.List;

/**
 * That a table's cells were wrong for a time, in which anybody may have read them.
 *
 * @param repair the one that has put them right
 * @param readers the roles that can log in and may read the table
 */
public record Exposure(
    long repair,
    String table,
    List<String> columns,
    long sinceMicros,
    long untilMicros,
    List<String> readers) {
  /** In place of columns, for rows that were inserted or deleted. */
  public static final String WHOLE_ROWS = "whole rows";

  public Question.Key question(String service) {
    return new Question.Key(repair, Question.Kind.UNSEEN_READERS, service + "." + table);
  }

  /** It names no row, since no erasure would reach it. */
  public String note() {
    return "%s: wrong at times from %s to %s. These roles could read the table: %s"
        .formatted(
            String.join(", ", columns),
            Instant.ofEpochSecond(sinceMicros / 1_000_000),
            Instant.ofEpochSecond(Math.ceilDiv(untilMicros, 1_000_000)),
            String.join(", ", readers));
  }
}
