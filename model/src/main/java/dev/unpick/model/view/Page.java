package dev.unpick.model.view;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Part of a listing. Only a missing {@code next} ends the listing: a page may be short, or empty.
 *
 * @param next the cursor of the following page
 */
public record Page<T>(List<T> items, @Nullable String next) {
  /** Visits every item of every page. */
  public static <T> void forEach(Function<Paging, Page<T>> listing, Consumer<? super T> visitor) {
    String cursor = null;
    do {
      Page<T> page = listing.apply(new Paging(cursor, Paging.MAX_LIMIT));
      page.items().forEach(visitor);
      cursor = page.next();
    } while (cursor != null);
  }

  public static <T> List<T> all(Function<Paging, Page<T>> listing) {
    var items = new ArrayList<T>();
    forEach(listing, items::add);
    return items;
  }
}
