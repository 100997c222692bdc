package dev.unpick.core.attach;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Archive;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Places in a journal, also as keys of {@link ExpiringTables} that go in their order. */
public final class JournalPlaces {
  private static final int RECORDS_SEARCHED = 16;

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

  /** No repair can reach an entry before this one. It is 0 if that is not known. */
  public static long oldest(Parts parts, long journal, long horizon) {
    if (horizon <= parts.history().firstClock()) {
      return 0;
    }
    var quota = Quota.page(RECORDS_SEARCHED);
    for (Action action : new Archive(parts.staging().store()).actions(horizon - 1, quota)) {
      if (action.handler().equals(Attached.TRANSACTION)) {
        Transaction first = Json.read(action.run().input(), Transaction.class);
        return first.journal() == journal ? first.number() : 0;
      }
    }
    return 0;
  }

  /** Keys are stored as JSON. */
  private static byte[] bound(char tag, long journal, long number) {
    return Staging.tagged(tag, ('"' + of(journal, number)).getBytes(StandardCharsets.UTF_8));
  }
}
