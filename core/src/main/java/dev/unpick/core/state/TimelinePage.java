package dev.unpick.core.state;

import dev.unpick.core.state.Timelines.Item;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * A page of {@link Timelines}. A leaf has items and a branch has children. Only the root counts
 * pages.
 */
final class TimelinePage<V> {
  /** A change rewrites its whole page, and most lists take one change a batch. */
  private static final int LEAF_ITEMS = 16;

  private static final int BRANCH_ITEMS = 32;
  List<Item<V>> items = new ArrayList<>(1);
  List<Item<Long>> children = List.of();
  long lastPage;

  boolean isLeaf() {
    return children.isEmpty();
  }

  List<? extends Item<?>> entries() {
    return isLeaf() ? items : children;
  }

  Item<Long> summary(long number) {
    long mask = 0;
    for (Item<?> entry : entries()) {
      mask |= entry.mask();
    }
    return new Item<>(entries().getFirst().position(), mask, number);
  }

  boolean isOverfull() {
    return isLeaf() ? items.size() > LEAF_ITEMS : children.size() > BRANCH_ITEMS;
  }

  /** Lists mostly grow at their ends, so a split there leaves the lower page full. */
  TimelinePage<V> splitFor(Position added) {
    int last = entries().size() - 1;
    return split(added.isBefore(entries().get(last).position()) ? (last + 1) / 2 : last);
  }

  /** Moves the entries from an index on into a new page. */
  TimelinePage<V> split(int from) {
    var rest = new TimelinePage<V>();
    if (isLeaf()) {
      rest.items = cut(items, from);
    } else {
      rest.children = cut(children, from);
    }
    return rest;
  }

  private static <T> List<T> cut(List<T> list, int from) {
    var tail = new ArrayList<>(list.subList(from, list.size()));
    list.subList(from, list.size()).clear();
    return tail;
  }

  static <V> Codec<TimelinePage<V>> codec(Codec<V> values) {
    return new Codec<>((out, page) -> write(out, page, values), in -> read(in, values));
  }

  int childFor(Position position) {
    return Math.max(0, countBelow(children, position, true) - 1);
  }

  static int countBelow(List<? extends Item<?>> entries, Position position, boolean orEqual) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = entries.get(middle).position().compareTo(position);
      if (order < 0 || (orEqual && order == 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static <V> void write(Encoder out, TimelinePage<V> page, Codec<V> values) {
    writeItems(out.number(page.lastPage), page.items, values);
    writeItems(out, page.children, Codec.NUMBER);
  }

  private static <T> void writeItems(Encoder out, List<Item<T>> items, Codec<T> values) {
    out.number(items.size());
    for (int i = 0; i < items.size(); i++) {
      Item<T> item = items.get(i);
      values.writer().accept(out.position(item.position()).mask(item.mask()), item.value());
    }
  }

  private static <V> TimelinePage<V> read(Decoder in, Codec<V> values) {
    var page = new TimelinePage<V>();
    page.lastPage = in.number();
    page.items = readItems(in, values);
    page.children = readItems(in, Codec.NUMBER);
    return page;
  }

  private static <T> List<Item<T>> readItems(Decoder in, Codec<T> values) {
    return new ArrayList<>(
        in.list(i -> new Item<>(i.position(), i.mask(), values.reader().apply(i))));
  }
}
