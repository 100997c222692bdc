package dev.unpick.model.view;

import org.jspecify.annotations.Nullable;

/**
 * Which page of a listing.
 *
 * @param cursor an earlier {@link Page#next}, or null for the start
 */
public record Paging(@Nullable String cursor, int limit) {
  public static final int MAX_LIMIT = 5000;

  public Paging {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("limit must be from 1 to " + MAX_LIMIT + ", not " + limit);
    }
  }

  public static Paging first(int limit) {
    return new Paging(null, limit);
  }
}
