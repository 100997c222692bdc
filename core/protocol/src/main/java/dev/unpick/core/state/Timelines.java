package dev.unpick.core.state;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * For each key, a stored list of items in position order. Each item has a non-zero mask, and a
 * search skips whole pages that have none of the wanted bits. A list is a B+ tree over point reads,
 * so a short one is a single entry of the store and a long one is never all in memory.
 */
public final class Timelines<K, V> extends TimelineSearch<K, V> {
  /** The value of lists that need only positions and masks. */
  public static final Codec<Boolean> NO_VALUE = new Codec<>((_, _) -> {}, _ -> true);

  private final char tag;
  private final Codec<V> values;
  private final BiConsumer<Encoder, K> key;
  private final StateTable<K, TimelinePage<V>> roots;
  private final StateTable<PageKey<K>, TimelinePage<V>> pages;

  public record Item<V>(Position position, long mask, V value) {}

  record PageKey<K>(K list, long page) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof PageKey<?> that && page == that.page && list.equals(that.list);
    }

    @Override
    public int hashCode() {
      return list.hashCode() + 0x9E3779B9 * (int) page;
    }
  }

  public Timelines(
      Staging staging, int space, char tag, BiConsumer<Encoder, K> key, Codec<V> values) {
    Codec<TimelinePage<V>> codec = TimelinePage.codec(values);
    this.tag = tag;
    this.values = values;
    this.key = key;
    roots = staging.table(space, tag, list -> Staging.untagged(key(tag, key, list, ROOT)), codec);
    pages = staging.table(space, page -> key(tag, key, page.list, page.page), codec);
  }

  /** The first list with any items from one on, in the order of their encoded keys. */
  public @Nullable K listFrom(K list, Function<Decoder, K> decoder) {
    byte[] from = key(tag, key, list, ROOT);
    var found = roots.scan(from, Staging.tagged(tag, Codec.NUMBER.encode(ROOT + 1)), 1);
    if (found.isEmpty()) {
      return null;
    }
    var in = new Decoder(Staging.untagged(found.getFirst().key()));
    in.number();
    return decoder.apply(in);
  }

  public boolean isEmpty(K list) {
    return root(list) == null;
  }

  /** The sum of the items' weights. It reads no further page once that has reached a limit. */
  public int count(K list, ToIntFunction<V> weight, int limit) {
    TimelinePage<V> root = root(list);
    return root == null ? 0 : count(list, root, weight, limit);
  }

  private int count(K list, TimelinePage<V> page, ToIntFunction<V> weight, int limit) {
    int sum = 0;
    for (int i = 0; i < page.size() && sum < limit; i++) {
      sum +=
          page.isLeaf()
              ? weight.applyAsInt(page.item(i).value())
              : count(list, page(list, page.child(i)), weight, limit - sum);
    }
    return sum;
  }

  /** The last item before a position with any bit of a mask. */
  public @Nullable Item<V> previous(K list, Position position, long mask) {
    return backward(list, root(list), position, mask);
  }

  private @Nullable Item<V> backward(
      K list, @Nullable TimelinePage<V> page, Position before, long mask) {
    if (page == null) {
      return null;
    }
    for (int i = page.entries.countBelow(before, false) - 1; i >= 0; i--) {
      if ((page.mask(i) & mask) != 0) {
        Item<V> found =
            page.isLeaf() ? page.item(i) : backward(list, page(list, page.child(i)), before, mask);
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  /** Adds an item, or replaces the one at its position. */
  public void put(K list, Position position, long mask, V value) {
    change(list, position, new Item<>(position, mask, value));
  }

  /** Starts a list that is known to be empty, without asking the store. */
  public void create(K list, Position position, long mask, V value) {
    TimelinePage<V> root = TimelinePage.emptyLeaf(values, 1);
    root.insert(0, position, mask, value);
    roots.create(list, root);
  }

  public void remove(K list, Position position) {
    if (get(list, position) != null) {
      change(list, position, null);
    }
  }

  private void change(K list, Position position, @Nullable Item<V> item) {
    TimelinePage<V> root = root(list);
    root = root != null ? root : TimelinePage.emptyLeaf(values, 1);
    change(list, root, ROOT, root, position, item);
    if (root.isOverfull()) {
      TimelinePage<V> lower = root.pushDown();
      TimelinePage<V> upper = lower.splitFor(position);
      root.insertChild(0, adopt(list, root, lower), lower);
      root.insertChild(1, adopt(list, root, upper), upper);
    }
  }

  /** Changes a page's subtree. The caller splits the page if it has become too large. */
  private void change(
      K list,
      TimelinePage<V> root,
      long number,
      TimelinePage<V> page,
      Position position,
      @Nullable Item<V> item) {
    if (page.isLeaf()) {
      int index = page.entries.countBelow(position, false);
      if (page.entries.isAt(index, position)) {
        page.remove(index);
      }
      if (item != null) {
        page.insert(index, position, item.mask, item.value);
      }
    } else {
      int index = page.childFor(position);
      TimelinePage<V> child = page(list, page.child(index));
      int size = child.size();
      change(list, root, page.child(index), child, position, item);
      if (child.size() == 0) {
        page.remove(index);
      } else if (child.size() > size && child.isOverfull()) {
        TimelinePage<V> upper = child.splitFor(position);
        page.insertChild(index + 1, adopt(list, root, upper), upper);
        page.summarise(index, child);
      } else if (!page.summarise(index, child)) {
        return;
      }
    }
    TimelinePage<V> kept = page.size() == 0 ? null : page;
    if (number == ROOT) {
      roots.put(list, kept);
    } else {
      pages.put(new PageKey<>(list, number), kept);
    }
  }

  private long adopt(K list, TimelinePage<V> root, TimelinePage<V> page) {
    long number = ++root.lastPage;
    roots.put(list, root);
    pages.put(new PageKey<>(list, number), page);
    return number;
  }

  @Override
  @Nullable TimelinePage<V> root(K list) {
    return roots.get(list);
  }

  @Override
  TimelinePage<V> page(K list, long number) {
    return Objects.requireNonNull(pages.get(new PageKey<>(list, number)));
  }
}
