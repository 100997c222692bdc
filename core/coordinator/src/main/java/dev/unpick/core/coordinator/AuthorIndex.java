package dev.unpick.core.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** By principal or grant, the numbers of the repairs or audit entries that have its orders. */
final class AuthorIndex {
  private final char table;

  /** By the principal, a NUL and the number. */
  private final StateTable<String, Long> numbers;

  AuthorIndex(Staging staging, char table) {
    this.table = table;
    numbers = staging.table(Spaces.CONTROL, table, key -> key.getBytes(UTF_8), Codec.NUMBER);
  }

  /** Notes a repair's last order. */
  void add(Repair repair) {
    add(repair, repair.orders.size() - 1);
  }

  void add(Repair repair, int order) {
    add(repair.orders.get(order).principal(), repair.id);
    repair.via.getOrDefault(order, List.of()).forEach(grant -> add(grant, repair.id));
  }

  void add(String principal, long number) {
    numbers.put(principal + "\0" + number, number);
  }

  /** Those of a principal and of its delegates. */
  SortedSet<Long> of(String principal) {
    var found = new TreeSet<Long>();
    for (char next : new char[] {0, '~'}) {
      numbers
          .scan(key(principal + next), key(principal + (char) (next + 1)), Integer.MAX_VALUE)
          .forEach(each -> found.add(each.value()));
    }
    return found;
  }

  private byte[] key(String start) {
    return Staging.tagged(table, start.getBytes(UTF_8));
  }
}
