package dev.unpick.core.state;

import dev.unpick.core.state.Timelines.Item;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Encoder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Searches {@link Timelines}, wherever their pages come from. */
public abstract sealed class TimelineSearch<K, V> permits Timelines, CommittedTimelines {
  static final long ROOT = 0;

  abstract @Nullable TimelinePage<V> root(K list);

  /** Null only if the list has changed since the page's parent was read. */
  abstract @Nullable TimelinePage<V> page(K list, long number);

  public final @Nullable Item<V> get(K list, Position position) {
    Item<V> item = ceiling(list, position, Cells.ALL);
    return item != null && item.position().equals(position) ? item : null;
  }

  /** The first item at or after a position with any bit of a mask. */
  public final @Nullable Item<V> ceiling(K list, Position position, long mask) {
    return first(list, position, true, mask);
  }

  /** The first item after a position with any bit of a mask. */
  public final @Nullable Item<V> next(K list, Position position, long mask) {
    return first(list, position, false, mask);
  }

  @Nullable Item<V> first(K list, Position from, boolean inclusive, long mask) {
    return forward(list, root(list), from, inclusive, mask);
  }

  private @Nullable Item<V> forward(
      K list, @Nullable TimelinePage<V> page, Position from, boolean inclusive, long mask) {
    if (page == null) {
      return null;
    }
    int start = page.isLeaf() ? page.entries.countBelow(from, !inclusive) : page.childFor(from);
    for (int i = start; i < page.size(); i++) {
      if ((page.mask(i) & mask) != 0) {
        Item<V> found =
            page.isLeaf()
                ? page.item(i)
                : forward(list, page(list, page.child(i)), from, inclusive, mask);
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  static <K> byte[] key(char tag, BiConsumer<Encoder, K> key, K list, long page) {
    var out = new Encoder(32).number(tag).number(page);
    key.accept(out, list);
    return out.toBytes();
  }
}
