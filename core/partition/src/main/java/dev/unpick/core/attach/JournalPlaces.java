package dev.unpick.core.attach;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Keys of {@link ExpiringTables} that go in the order of a journal's entries. */
final class JournalPlaces {
  private JournalPlaces() {}

  static String of(long journal, long number) {
    return "%016x%016x".formatted(journal, number);
  }

  /** The first values whose keys start with the place of a later entry. */
  static <V> List<V> after(
      StateTable<String, V> table, char tag, long journal, long number, int limit) {
    return table.scan(bound(tag, journal, number + 1), bound(tag, journal + 1, 0), limit).stream()
        .map(StateTable.Found::value)
        .toList();
  }

  /** Keys are stored as JSON. */
  private static byte[] bound(char tag, long journal, long number) {
    return Staging.tagged(tag, ('"' + of(journal, number)).getBytes(StandardCharsets.UTF_8));
  }
}
