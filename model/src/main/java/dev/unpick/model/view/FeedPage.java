package dev.unpick.model.view;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Part of a service's change feed.
 *
 * @param changes at most one for each row
 * @param cursor where to go on
 * @param reset a copy of every row begins with this page
 * @param copying the copy is not complete. Once it is, a row that it has not named does not exist
 * @param more whether changes are waiting
 * @param unavailable why each partition that did not answer is missing from this page
 * @param origins by partition that answered, a number that no other cluster's has. A restore keeps
 *     it
 */
public record FeedPage(
    List<Row> changes,
    String cursor,
    boolean reset,
    boolean copying,
    boolean more,
    List<String> unavailable,
    @Nullable Map<Integer, Long> origins) {

  /** A node of release 0.5.0 names none. */
  @Override
  public Map<Integer, Long> origins() {
    return Objects.requireNonNullElse(origins, Map.of());
  }

  /**
   * A whole row.
   *
   * @param fields null if it does not exist
   * @param repair the last that has changed it since the page before, if any has
   */
  public record Row(String table, String key, @Nullable ObjectNode fields, @Nullable Long repair) {
    public Row(String table, String key, @Nullable ObjectNode fields) {
      this(table, key, fields, null);
    }
  }

  /** Whether the pages so far hold all that was acknowledged before this one was asked for. */
  public boolean caughtUp() {
    return !copying && !more && unavailable.isEmpty();
  }
}
