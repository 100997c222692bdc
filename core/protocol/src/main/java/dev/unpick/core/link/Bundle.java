package dev.unpick.core.link;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;

/**
 * All that one node's partitions and the coordinator have for each other, in one direction.
 *
 * @param leading the partitions that the node vouches for, which it names a few times a second
 */
public record Bundle(String node, List<Integer> leading, List<Item> items) {
  /** A bundle ends with the item that takes it past this. */
  public static final int ENOUGH_BYTES = 1 << 20;

  /** No {@link Envelope} begins so. */
  private static final int FORMAT = 100;

  public static final Codec<Bundle> CODEC =
      new Codec<>(
          (out, it) ->
              out.number(FORMAT)
                  .text(it.node)
                  .list(it.leading, Encoder::count)
                  .list(it.items, (o, item) -> o.count(item.partition).bytes(item.envelope)),
          in ->
              new Bundle(
                  in.expectFormat("bundle", FORMAT).text(),
                  in.list(Decoder::count),
                  in.list(i -> new Item(i.count(), i.bytes()))));

  /** A message from or to a partition. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Item(int partition, byte[] envelope) {}

  public static boolean is(byte[] message) {
    return new Decoder(message).number() == FORMAT;
  }
}
