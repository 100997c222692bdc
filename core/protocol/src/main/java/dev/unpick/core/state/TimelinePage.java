package dev.unpick.core.state;

import dev.unpick.core.state.Timelines.Item;
import dev.unpick.model.Position;
import dev.unpick.model.Positions;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of {@link Timelines}. A leaf's entries are items. A branch's stand for pages, each with
 * its least position, all its masks, and its number. Only the root counts pages.
 */
final class TimelinePage<V> {
  /** A change rewrites its whole page, and most lists take one change a batch. */
  private static final int LEAF_ITEMS = 16;

  private static final int BRANCH_ITEMS = 32;

  // The words of an entry. The number is a child's, or the value in a list of numbers.
  private static final int MASK = 0;
  private static final int NUMBER = 1;

  Positions entries;
  long lastPage;
  private boolean leaf;

  /** Null in a branch, and in a list of numbers. */
  private @Nullable List<V> values;

  private TimelinePage(Positions entries, boolean leaf, @Nullable List<V> values) {
    this.entries = entries;
    this.leaf = leaf;
    this.values = values;
  }

  @SuppressWarnings("ReferenceEquality") // Only that very codec is known to be of numbers.
  static <V> TimelinePage<V> emptyLeaf(Codec<V> codec, int capacity) {
    return new TimelinePage<>(
        new Positions(2, capacity), true, codec == Codec.NUMBER ? null : new ArrayList<>(capacity));
  }

  boolean isLeaf() {
    return leaf;
  }

  int size() {
    return entries.size();
  }

  long mask(int index) {
    return entries.word(index, MASK);
  }

  long child(int index) {
    return entries.word(index, NUMBER);
  }

  @SuppressWarnings("unchecked") // Without values, it is a list of numbers.
  Item<V> item(int index) {
    V value = values != null ? values.get(index) : (V) Long.valueOf(entries.word(index, NUMBER));
    return new Item<>(entries.get(index), mask(index), value);
  }

  void insert(int index, Position position, long mask, V value) {
    insertEntry(index, position, mask, values == null ? (Long) value : 0);
    if (values != null) {
      values.add(index, value);
    }
  }

  void remove(int index) {
    entries.remove(index, index + 1);
    if (values != null) {
      values.remove(index);
    }
  }

  void insertChild(int index, long number, TimelinePage<V> child) {
    insertEntry(index, child.entries.get(0), child.allMasks(), number);
  }

  private void insertEntry(int index, Position position, long mask, long number) {
    entries.insert(index, position);
    entries.setWord(index, MASK, mask);
    entries.setWord(index, NUMBER, number);
  }

  /** Brings a child's entry up to date, and returns whether that changed it. */
  boolean summarise(int index, TimelinePage<V> child) {
    Position least = child.entries.get(0);
    long masks = child.allMasks();
    boolean changes = masks != mask(index) || !entries.isAt(index, least);
    entries.set(index, least);
    entries.setWord(index, MASK, masks);
    return changes;
  }

  private long allMasks() {
    long masks = 0;
    for (int index = 0; index < size(); index++) {
      masks |= mask(index);
    }
    return masks;
  }

  boolean isOverfull() {
    return size() > (leaf ? LEAF_ITEMS : BRANCH_ITEMS);
  }

  /** Lists mostly grow at their ends, so a split there leaves the lower page full. */
  TimelinePage<V> splitFor(Position added) {
    int last = size() - 1;
    int from = entries.compare(last, added) > 0 ? (last + 1) / 2 : last;
    List<V> rest = null;
    if (values != null) {
      rest = new ArrayList<>(values.subList(from, values.size()));
      values.subList(from, values.size()).clear();
    }
    return new TimelinePage<>(entries.cut(from), leaf, rest);
  }

  /** Becomes an empty branch, and returns a page with all that it had. */
  TimelinePage<V> pushDown() {
    var whole = new TimelinePage<>(entries, leaf, values);
    entries = new Positions(2, 2);
    leaf = false;
    values = null;
    return whole;
  }

  int childFor(Position position) {
    return Math.max(0, entries.countBelow(position, true) - 1);
  }

  /** A page is stored as a list of items and a list of children, of which one is empty. */
  static <V> Codec<TimelinePage<V>> codec(Codec<V> values) {
    return new Codec<>((out, page) -> page.write(out, values), in -> read(in, values));
  }

  private void write(Encoder out, Codec<V> codec) {
    out.number(lastPage);
    (leaf ? out : out.number(0)).number(size());
    for (int index = 0; index < size(); index++) {
      entries.write(index, out).mask(mask(index));
      if (values == null) {
        out.number(entries.word(index, NUMBER));
      } else {
        codec.writer().accept(out, values.get(index));
      }
    }
    if (leaf) {
      out.number(0);
    }
  }

  private static <V> TimelinePage<V> read(Decoder in, Codec<V> codec) {
    long lastPage = in.number();
    int items = in.length();
    TimelinePage<V> page = emptyLeaf(codec, items + 1);
    for (int index = 0; index < items; index++) {
      page.insert(index, page.entries.readNext(in), in.mask(), codec.reader().apply(in));
    }
    int children = in.length();
    if (children > 0) {
      page = new TimelinePage<>(new Positions(2, children + 1), false, null);
    }
    for (int index = 0; index < children; index++) {
      page.insertEntry(index, page.entries.readNext(in), in.mask(), in.number());
    }
    page.lastPage = lastPage;
    return page;
  }
}
