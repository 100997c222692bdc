package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.ErasureCommand.Order;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored orders to erase, and their keys. One batch puts an order with all of its parts, so
 * these tables can be read in scraps of a store too.
 */
final class ErasureTables {
  final StateTable<Long, Order> orders;
  final StateTable<PartId, Part> parts;

  record PartId(long stamp, int partition) {
    byte[] key() {
      return new Encoder().fixed(stamp).number(partition).toBytes();
    }
  }

  ErasureTables(Staging staging) {
    orders =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.ERASURES,
            id -> Keys.of(id.longValue()),
            Codec.json(Order.class));
    parts =
        staging.table(
            Spaces.CONTROL, Tables.Control.ERASURE_KEYS, PartId::key, Codec.json(Part.class));
  }

  /** By id. */
  List<Order> orders() {
    return orders.all(Tables.Control.ERASURES).stream().map(StateTable.Found::value).toList();
  }

  /** Null once it is retired. */
  @Nullable Map<Integer, Part> partsOf(Order order) {
    if (order.retiredMicros() != null) {
      return null;
    }
    var all = new TreeMap<Integer, Part>();
    order.partitions().forEach(it -> all.put(it, partOf(order.stamp(), it)));
    return all;
  }

  Part partOf(long stamp, int partition) {
    return requireNonNull(parts.get(new PartId(stamp, partition)));
  }
}
