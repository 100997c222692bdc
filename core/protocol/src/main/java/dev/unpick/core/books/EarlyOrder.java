package dev.unpick.core.books;

import dev.unpick.model.api.Control;
import dev.unpick.model.codec.Codec;
import java.util.List;

/**
 * A revocation that was ordered while the coordinator was getting its books back.
 *
 * @param lineage that of the resume which it has followed
 * @param authority all whose revocation would refuse it
 */
public record EarlyOrder(
    long lineage, long atMicros, List<String> authority, Control.Revoke order) {
  public static final Codec<EarlyOrder> CODEC = Codec.json(EarlyOrder.class);

  /** Without the partitions' clocks, which can be many. */
  public EarlyOrder asGiven() {
    return new EarlyOrder(lineage, atMicros, authority, order.asGiven());
  }
}
