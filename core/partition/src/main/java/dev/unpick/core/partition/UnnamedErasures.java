package dev.unpick.core.partition;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The orders to erase that wait for an attached database to name their rows. */
public final class UnnamedErasures {
  private static final int ALWAYS_LISTED = 32;

  /**
   * @param named how many rows have been named
   * @param shownTo the journal whose adapter was last given the order
   */
  private record Waiting(
      Part part, long named, @Nullable Long shownTo, @Nullable Boolean shownToAnother) {}

  private final StateTable<Long, Waiting> orders;

  /** The stamps of the orders that name each key, or null if the orders have changed. */
  private @Nullable Map<String, List<Long>> stampsByKey;

  private List<Long> firstStamps = List.of();
  private long journal;
  private long lossBeforeJournal;

  UnnamedErasures(Staging staging) {
    orders =
        staging.table(
            Spaces.META,
            Tables.Meta.ERASURE_PARTS,
            stamp -> Keys.of(stamp.longValue()),
            Codec.json(Waiting.class));
  }

  void add(Part part) {
    put(part.stamp(), new Waiting(part, 0, null, null));
  }

  private void put(long stamp, @Nullable Waiting order) {
    orders.put(stamp, order);
    stampsByKey = null;
  }

  /**
   * Says which journal is recorded. Call it before each report is taken.
   *
   * @param lossBefore when the last loss was found before that journal first reported, or 0
   */
  public void follow(long recorded, long lossBefore) {
    if (recorded != journal || lossBefore != lossBeforeJournal) {
      journal = recorded;
      lossBeforeJournal = lossBefore;
      stampsByKey = null;
    }
  }

  /**
   * Only an installation itself knows what it has deleted, so an order is doubtful if another may
   * have been given it: here, or in lost history.
   */
  private boolean isDoubtful(Waiting order) {
    return order.shownToAnother != null
        || (order.shownTo != null && order.shownTo != journal)
        || order.part.stamp() < lossBeforeJournal;
  }

  /** An order as the journal's adapter is given it. */
  public Synced.Erasing show(long stamp, Map<Long, String> tables) {
    Waiting order = orders.get(stamp);
    if (order == null) {
      return new Synced.Erasing(new Part(stamp, List.of(), List.of(), 0), 0, null, null);
    }
    if (order.shownTo == null || order.shownTo != journal) {
      boolean isSecond = order.shownTo != null;
      order = new Waiting(order.part, isSecond ? 0 : order.named, journal, isSecond ? true : null);
      orders.put(stamp, order);
    }
    return new Synced.Erasing(order.part, order.named, isDoubtful(order) ? true : null, tables);
  }

  /** Takes the next of an order's names. Returns false for a repeat. */
  boolean take(Sync.Erased page) {
    Waiting due = orders.get(page.stamp());
    if (due == null || due.named != page.from()) {
      return false;
    }
    int count = page.names().size();
    put(
        page.stamp(),
        count == 0
            ? null
            : new Waiting(due.part, due.named + count, due.shownTo, due.shownToAnother));
    return true;
  }

  /** Whether an order waits that was given before a time. */
  public boolean hasAnyBefore(long micros) {
    char tag = Tables.Meta.ERASURE_PARTS;
    return orders.scan(new byte[] {(byte) tag}, new byte[] {(byte) (tag + 1)}, 1).stream()
        .anyMatch(it -> it.value().part.stamp() < micros);
  }

  /**
   * The stamps of the orders that may concern a transaction which sends some values, oldest first.
   * Each of its calls carries them, so of a long backlog only those that name a value are added. A
   * doubtful order is older than the whole journal.
   */
  List<Long> concerning(Stream<String> values) {
    if (stampsByKey == null) {
      stampsByKey = new HashMap<>();
      List<Part> all =
          orders.all(Tables.Meta.ERASURE_PARTS).stream()
              .map(StateTable.Found::value)
              .filter(it -> !isDoubtful(it))
              .map(Waiting::part)
              .toList();
      firstStamps = all.stream().limit(ALWAYS_LISTED).map(Part::stamp).toList();
      for (Part order : all) {
        for (String key : order.keys()) {
          stampsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(order.stamp());
        }
      }
    }
    Stream<Long> naming =
        values.map(stampsByKey::get).filter(Objects::nonNull).flatMap(List::stream);
    return Stream.concat(firstStamps.stream(), naming).distinct().sorted().toList();
  }
}
