package dev.unpick.core.books;

import dev.unpick.model.api.Control;
import dev.unpick.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A revocation whose agents are refused before the revocation log says so. Either the coordinator
 * is getting its books back, or the order's page is slow to be copied.
 *
 * @param lineage that of the resume which it has followed, or 0 if it is in the books
 * @param authority all whose revocation would refuse it
 * @param logged null unless it is in the books
 */
public record EarlyOrder(
    long lineage,
    long atMicros,
    List<String> authority,
    Control.Revoke order,
    @Nullable Logged logged) {
  public static final Codec<EarlyOrder> CODEC = Codec.json(EarlyOrder.class);

  /** The leader that has taken an order, and the version of the revocation log that has it. */
  public record Logged(long tenure, long version) {}

  /** Without the partitions' clocks, which can be many. */
  public EarlyOrder asGiven() {
    return new EarlyOrder(lineage, atMicros, authority, order.asGiven(), logged);
  }
}
