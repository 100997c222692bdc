package dev.unpick.core.query;

import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The work that one query may do, in units of about one record read. Queries share the partition's
 * thread with live traffic, so a listing stops when this runs out, and says where to go on.
 */
final class Budget {
  /** A few milliseconds. */
  private static final int UNITS = 384;

  private static final int CHARS_PER_UNIT = 1024;

  private final Quota quota = Quota.ofBytes((long) UNITS * CHARS_PER_UNIT);

  private final Staging staging;
  private final long heldAtStart;

  Budget(Staging staging) {
    this.staging = staging;
    heldAtStart = staging.heldBytes();
  }

  void spend(int units) {
    quota.spend((long) units * CHARS_PER_UNIT);
  }

  /** Large payloads cost more to parse and to send, which also bounds the size of an answer. */
  void spendOn(String text) {
    spendOnChars(text.length());
  }

  void spendOnChars(long chars) {
    quota.spend(chars - chars % CHARS_PER_UNIT);
  }

  /** What a query loads counts too, whether or not it shows any of it. */
  boolean isSpent() {
    return quota.isSpent() || staging.heldBytes() - heldAtStart >= QuotaMeter.LIMIT;
  }

  /**
   * Visits positions from a cursor on, until there are enough items or the budget is spent.
   *
   * @param step the position that follows another, or null at the end
   * @param visit adds what it finds at a position
   * @return the next cursor, or null at the end
   */
  <T> @Nullable String walk(
      Position from,
      Function<Position, @Nullable Position> step,
      List<T> items,
      int limit,
      Consumer<Position> visit) {
    Position at = from;
    for (Position next = step.apply(at); next != null; next = step.apply(at)) {
      if (!at.equals(from) && (items.size() >= limit || isSpent())) {
        return at.toString();
      }
      at = next;
      spend(1);
      visit.accept(at);
    }
    return null;
  }

  static Position position(@Nullable String cursor, Position start) {
    try {
      return cursor == null ? start : Position.parse(cursor);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("The cursor is not one that this listing gave", e);
    }
  }
}
