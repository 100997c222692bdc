package dev.unpick.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** A {@link SpillMap} of values by action. Once it is filled, any thread may read it. */
final class ActionTable<V> {
  private final SpillMap encoded;
  private final Codec<V> codec;
  private boolean isEmpty = true;

  ActionTable(Scratch scratch, Codec<V> codec) {
    encoded = new SpillMap(scratch, scratch.tableBytes());
    this.codec = codec;
  }

  static <V> ActionTable<List<V>> ofLists(Scratch scratch, Codec<V> item) {
    return new ActionTable<>(
        scratch,
        new Codec<>((out, all) -> out.list(all, item.writer()), in -> in.list(item.reader())));
  }

  Optional<V> get(ActionId action) {
    return Optional.ofNullable(isEmpty ? null : encoded.get(keyOf(action))).map(codec::decode);
  }

  void put(ActionId action, V value) {
    isEmpty = false;
    encoded.put(keyOf(action), codec.encode(value));
  }

  /** The visitor must not change this table. */
  void forEach(BiConsumer<ActionId, V> visitor) {
    encoded.forEach(
        (key, value) -> {
          var in = new Decoder(key);
          visitor.accept(new ActionId(in.count(), in.position()), codec.decode(value));
        });
  }

  private static byte[] keyOf(ActionId action) {
    return new Encoder().number(action.partition()).position(action.position()).toBytes();
  }
}
