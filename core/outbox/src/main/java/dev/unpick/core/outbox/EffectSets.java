package dev.unpick.core.outbox;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stored sets of a partition's effects, ordered by position and name. None is ever all in memory.
 */
final class EffectSets<K> {
  private static final long ANY = 1;

  private final int partition;
  private final Timelines<K, List<String>> names;

  EffectSets(Staging staging, int space, char tag, int partition, BiConsumer<Encoder, K> key) {
    this.partition = partition;
    Codec<List<String>> texts =
        new Codec<>((out, list) -> out.list(list, Encoder::text), in -> in.list(Decoder::text));
    names = new Timelines<>(staging, space, tag, key, texts);
  }

  void add(K set, EffectId id) {
    Position position = id.action().position();
    var item = names.get(set, position);
    if (item == null) {
      names.put(set, position, ANY, List.of(id.name()));
      return;
    }
    int place = Collections.binarySearch(item.value(), id.name());
    if (place < 0) {
      var more = new ArrayList<>(item.value());
      more.add(-place - 1, id.name());
      names.put(set, position, ANY, more);
    }
  }

  void remove(K set, EffectId id) {
    Position position = id.action().position();
    var item = names.get(set, position);
    if (item == null || item.value().equals(List.of(id.name()))) {
      names.remove(set, position);
    } else {
      var fewer = new ArrayList<>(item.value());
      fewer.remove(id.name());
      names.put(set, position, ANY, fewer);
    }
  }

  boolean contains(K set, EffectId id) {
    var item = names.get(set, id.action().position());
    return item != null && Collections.binarySearch(item.value(), id.name()) >= 0;
  }

  /** Adds or removes an effect, and returns whether it was a member before. */
  boolean set(K set, EffectId id, boolean isMember) {
    boolean was = contains(set, id);
    if (isMember && !was) {
      add(set, id);
    } else if (was && !isMember) {
      remove(set, id);
    }
    return was;
  }

  /** The first member after another effect, or the first of all. */
  @Nullable EffectId next(K set, @Nullable EffectId after) {
    Position from = after == null ? Position.START : after.action().position();
    var item = names.ceiling(set, from, ANY);
    int place = 0;
    if (item != null && after != null && item.position().equals(from)) {
      int found = Collections.binarySearch(item.value(), after.name());
      place = found < 0 ? -found - 1 : found + 1;
      if (place == item.value().size()) {
        item = names.next(set, from, ANY);
        place = 0;
      }
    }
    return item == null
        ? null
        : new EffectId(new ActionId(partition, item.position()), item.value().get(place));
  }

  int count(K set, int limit) {
    return names.count(set, List::size, limit);
  }

  List<EffectId> page(K set, @Nullable EffectId after, int limit) {
    var page = new ArrayList<EffectId>();
    EffectId id = after;
    while (page.size() < limit && (id = next(set, id)) != null) {
      page.add(id);
    }
    return page;
  }
}
