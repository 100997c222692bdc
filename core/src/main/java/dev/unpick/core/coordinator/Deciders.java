package dev.unpick.core.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** By principal or grant, the repairs in which it has given decisions or amendments. */
final class Deciders {

  /** By the principal, a NUL and the repair. */
  private final StateTable<String, Long> repairs;

  Deciders(Staging staging) {
    repairs =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.REPAIRS_BY_DECIDER,
            key -> key.getBytes(UTF_8),
            Codec.NUMBER);
  }

  /** Notes a repair's last order. */
  void add(Repair repair) {
    add(repair.orders.getLast().principal(), repair.id);
    repair
        .via
        .getOrDefault(repair.orders.size() - 1, List.of())
        .forEach(grant -> add(grant, repair.id));
  }

  void add(String principal, long repair) {
    repairs.put(principal + "\0" + repair, repair);
  }

  /** Those of a principal and of its delegates. */
  SortedSet<Long> of(String principal) {
    var found = new TreeSet<Long>();
    for (char next : new char[] {0, '~'}) {
      repairs
          .scan(key(principal + next), key(principal + (char) (next + 1)), Integer.MAX_VALUE)
          .forEach(each -> found.add(each.value()));
    }
    return found;
  }

  private static byte[] key(String start) {
    return Staging.tagged(Tables.Control.REPAIRS_BY_DECIDER, start.getBytes(UTF_8));
  }
}
