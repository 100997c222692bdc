package dev.unpick.core.state;

import dev.unpick.core.state.Timelines.Item;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.StoreReader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads {@link Timelines} from the store, on one thread, while batches may be applied to it. */
public final class CommittedTimelines<K, V> extends TimelineSearch<K, V> {
  private static final int CACHED_PAGES = 1024;

  private final StoreReader store;
  private final int space;
  private final char tag;
  private final BiConsumer<Encoder, K> key;
  private final Codec<TimelinePage<V>> codec;
  private final Map<Timelines.PageKey<K>, @Nullable TimelinePage<V>> cache = new HashMap<>();
  private long cachedBatch = -1;

  /** The arguments are those of the lists' owner. */
  public CommittedTimelines(
      StoreReader store, int space, char tag, BiConsumer<Encoder, K> key, Codec<V> values) {
    this.store = store;
    this.space = space;
    this.tag = tag;
    this.key = key;
    codec = TimelinePage.codec(values);
  }

  /** A batch may split a page under a search, which then starts again. */
  @Override
  @Nullable Item<V> first(K list, Position from, boolean inclusive, long mask) {
    while (true) {
      long batch = store.lastBatch();
      if (batch != cachedBatch || cache.size() > CACHED_PAGES) {
        cache.clear();
        cachedBatch = batch;
      }
      Item<V> found = super.first(list, from, inclusive, mask);
      if (store.lastBatch() == batch) {
        return found;
      }
    }
  }

  @Override
  @Nullable TimelinePage<V> root(K list) {
    return page(list, ROOT);
  }

  @Override
  @Nullable TimelinePage<V> page(K list, long number) {
    return cache.computeIfAbsent(
        new Timelines.PageKey<>(list, number),
        _ -> {
          byte[] bytes = store.get(space, key(tag, key, list, number));
          return bytes == null ? null : codec.decode(bytes);
        });
  }
}
