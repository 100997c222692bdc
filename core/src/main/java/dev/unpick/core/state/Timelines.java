package dev.unpick.core.state;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * For each key, a stored list of items in position order. Each item has a non-zero mask, and a
 * search skips whole pages that have none of the wanted bits. A list is a B+ tree over point reads,
 * so a short one is a single entry of the store and a long one is never all in memory.
 */
public final class Timelines<K, V> {
  /** The value of lists that need only positions and masks. */
  public static final Codec<Boolean> NO_VALUE = new Codec<>((_, _) -> {}, _ -> true);

  /** A change rewrites its whole page, and most lists take one change a batch. */
  private static final int LEAF_ITEMS = 16;

  private static final int BRANCH_ITEMS = 32;
  private static final long ROOT = 0;

  private final char tag;
  private final Function<PageKey<K>, byte[]> keyBytes;
  private final Shelf<K, Page<V>> roots;
  private final Shelf<PageKey<K>, Page<V>> pages;

  /** In a branch, an item stands for a page: its least position, all its masks, and its number. */
  public record Item<V>(Position position, long mask, V value) {}

  private record PageKey<K>(K list, long page) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof PageKey<?> that && page == that.page && list.equals(that.list);
    }

    @Override
    public int hashCode() {
      return list.hashCode() + 0x9E3779B9 * (int) page;
    }
  }

  /** A leaf has items and a branch has children. Only the root counts pages. */
  private static final class Page<V> {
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
        mask |= entry.mask;
      }
      return new Item<>(entries().getFirst().position(), mask, number);
    }

    boolean isOverfull() {
      return isLeaf() ? items.size() > LEAF_ITEMS : children.size() > BRANCH_ITEMS;
    }

    /** Lists mostly grow at their ends, so a split there leaves the lower page full. */
    Page<V> splitFor(Position added) {
      int last = entries().size() - 1;
      return split(added.isBefore(entries().get(last).position()) ? (last + 1) / 2 : last);
    }

    /** Moves the entries from an index on into a new page. */
    Page<V> split(int from) {
      var rest = new Page<V>();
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
  }

  public Timelines(
      Staging staging, int space, char tag, BiConsumer<Encoder, K> key, Codec<V> values) {
    var codec = new Codec<Page<V>>((out, page) -> write(out, page, values), in -> read(in, values));
    this.tag = tag;
    keyBytes =
        page -> {
          var out = new Encoder(32).number(page.page);
          key.accept(out, page.list);
          return out.toBytes();
        };
    roots = staging.shelf(space, tag, list -> keyBytes.apply(new PageKey<>(list, ROOT)), codec);
    pages = staging.shelf(space, page -> Staging.tagged(tag, keyBytes.apply(page)), codec);
  }

  /** The first list with any items from one on, in the order of their encoded keys. */
  public @Nullable K listFrom(K list, Function<Decoder, K> key) {
    byte[] from = Staging.tagged(tag, keyBytes.apply(new PageKey<>(list, ROOT)));
    var found = roots.scan(from, Staging.tagged(tag, Codec.NUMBER.encode(ROOT + 1)), 1);
    if (found.isEmpty()) {
      return null;
    }
    var in = new Decoder(Staging.untagged(found.getFirst().key()));
    in.number();
    return key.apply(in);
  }

  public boolean isEmpty(K list) {
    return root(list) == null;
  }

  public @Nullable Item<V> get(K list, Position position) {
    Item<V> item = ceiling(list, position, Cells.ALL);
    return item != null && item.position.equals(position) ? item : null;
  }

  /** The first item at or after a position with any bit of a mask. */
  public @Nullable Item<V> ceiling(K list, Position position, long mask) {
    return forward(list, root(list), position, true, mask);
  }

  /** The first item after a position with any bit of a mask. */
  public @Nullable Item<V> next(K list, Position position, long mask) {
    return forward(list, root(list), position, false, mask);
  }

  /** The last item before a position with any bit of a mask. */
  public @Nullable Item<V> previous(K list, Position position, long mask) {
    return backward(list, root(list), position, mask);
  }

  private @Nullable Item<V> forward(
      K list, @Nullable Page<V> page, Position from, boolean inclusive, long mask) {
    if (page == null) {
      return null;
    }
    for (int i = countBelow(page.items, from, !inclusive); i < page.items.size(); i++) {
      if ((page.items.get(i).mask & mask) != 0) {
        return page.items.get(i);
      }
    }
    for (int i = childFor(page, from); i < page.children.size(); i++) {
      Item<Long> child = page.children.get(i);
      Item<V> found =
          (child.mask & mask) == 0 ? null : forward(list, page(list, child), from, inclusive, mask);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private @Nullable Item<V> backward(K list, @Nullable Page<V> page, Position before, long mask) {
    if (page == null) {
      return null;
    }
    for (int i = countBelow(page.items, before, false) - 1; i >= 0; i--) {
      if ((page.items.get(i).mask & mask) != 0) {
        return page.items.get(i);
      }
    }
    for (int i = countBelow(page.children, before, false) - 1; i >= 0; i--) {
      Item<Long> child = page.children.get(i);
      Item<V> found =
          (child.mask & mask) == 0 ? null : backward(list, page(list, child), before, mask);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Adds an item, or replaces the one at its position. */
  public void put(K list, Position position, long mask, V value) {
    change(list, position, new Item<>(position, mask, value));
  }

  public void remove(K list, Position position) {
    if (get(list, position) != null) {
      change(list, position, null);
    }
  }

  private void change(K list, Position position, @Nullable Item<V> item) {
    Page<V> root = Objects.requireNonNullElseGet(root(list), Page::new);
    change(list, root, ROOT, root, position, item);
    if (root.isOverfull()) {
      Page<V> whole = root.split(0);
      Page<V> upper = whole.splitFor(position);
      root.children = new ArrayList<>(List.of(adopt(list, root, whole), adopt(list, root, upper)));
    }
  }

  /** Changes a page's subtree. The caller splits the page if it has become too large. */
  private void change(
      K list, Page<V> root, long number, Page<V> page, Position position, @Nullable Item<V> item) {
    if (page.isLeaf()) {
      int index = countBelow(page.items, position, false);
      if (index < page.items.size() && page.items.get(index).position.equals(position)) {
        page.items.remove(index);
      }
      if (item != null) {
        page.items.add(index, item);
      }
    } else {
      int index = childFor(page, position);
      Item<Long> before = page.children.get(index);
      Page<V> child = page(list, before);
      int size = child.entries().size();
      change(list, root, before.value, child, position, item);
      if (child.entries().isEmpty()) {
        page.children.remove(index);
      } else {
        // A page from release 0.1.0 may be overfull already, and is split only when it grows.
        boolean full = child.entries().size() > size && child.isOverfull();
        if (full) {
          page.children.add(index + 1, adopt(list, root, child.splitFor(position)));
        }
        boolean grew =
            item != null
                && !full
                && child.entries().size() > size
                && before.position.isBefore(position)
                && (item.mask & ~before.mask) == 0;
        Item<Long> after = grew ? before : child.summary(before.value);
        if (!full && after.mask == before.mask && after.position.equals(before.position)) {
          return;
        }
        page.children.set(index, after);
      }
    }
    Page<V> kept = page.entries().isEmpty() ? null : page;
    if (number == ROOT) {
      roots.put(list, kept);
    } else {
      pages.put(new PageKey<>(list, number), kept);
    }
  }

  private Item<Long> adopt(K list, Page<V> root, Page<V> page) {
    long number = ++root.lastPage;
    roots.put(list, root);
    pages.put(new PageKey<>(list, number), page);
    return page.summary(number);
  }

  private @Nullable Page<V> root(K list) {
    return roots.get(list);
  }

  private Page<V> page(K list, Item<Long> child) {
    return Objects.requireNonNull(pages.get(new PageKey<>(list, child.value)));
  }

  private static int childFor(Page<?> page, Position position) {
    return Math.max(0, countBelow(page.children, position, true) - 1);
  }

  private static int countBelow(
      List<? extends Item<?>> entries, Position position, boolean orEqual) {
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

  private static <V> void write(Encoder out, Page<V> page, Codec<V> values) {
    writeItems(out.number(page.lastPage), page.items, values);
    writeItems(out, page.children, Codec.NUMBER);
  }

  private static <T> void writeItems(Encoder out, List<Item<T>> items, Codec<T> values) {
    out.number(items.size());
    for (int i = 0; i < items.size(); i++) {
      Item<T> item = items.get(i);
      values.writer().accept(out.position(item.position).mask(item.mask), item.value);
    }
  }

  private static <V> Page<V> read(Decoder in, Codec<V> values) {
    var page = new Page<V>();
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
