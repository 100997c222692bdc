package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores with each page how to take it back, until it is committed. A resume commits all that its
 * survivor has, and if that was a replaced leader, the true pages follow an earlier one.
 */
final class PageUndos {
  /** A larger page gets no undo, since that reads what each change replaces. */
  private static final int MOST_CHANGES = 2048;

  /** Takes the books from the end of one page back to its start. */
  record Undo(LastSheet from, LastSheet to, Page changes) {
    static final Codec<Undo> CODEC =
        new Codec<>(
            (out, it) -> {
              LastSheet.CODEC.writer().accept(out, it.from);
              LastSheet.CODEC.writer().accept(out, it.to);
              Page.CODEC.writer().accept(out, it.changes);
            },
            in ->
                new Undo(
                    LastSheet.CODEC.reader().apply(in),
                    LastSheet.CODEC.reader().apply(in),
                    Page.CODEC.reader().apply(in)));
  }

  /**
   * @param values those that the page has left. Null if it cannot be taken back
   */
  private record Uncommitted(
      long batch, long place, @Nullable Map<Page.Target, byte @Nullable []> values) {}

  private final Store store;
  private final ArrayDeque<Uncommitted> uncommitted = new ArrayDeque<>();

  /** The places of the undos that the next batch deletes. */
  private final List<Long> committed = new ArrayList<>();

  PageUndos(Store store) {
    this.store = store;
    all(store).forEach(undo -> committed.add(undo.from.place()));
  }

  private static List<Undo> all(Store store) {
    byte tag = (byte) Tables.Control.PAGE_UNDOS;
    var all = new ArrayList<Undo>();
    store
        .entries(Spaces.CONTROL, new byte[] {tag}, new byte[] {(byte) (tag + 1)}, 16)
        .forEachRemaining(it -> all.add(Undo.CODEC.decode(it.value())));
    return all;
  }

  /** Those that lead back from a store's last page, the latest first. */
  static List<Undo> in(Store store) {
    var undos = new ArrayList<Undo>();
    LastSheet last = LastSheet.in(store);
    for (Undo undo : all(store).reversed()) {
      if (undo.from.equals(last)) {
        undos.add(undo);
        last = undo.to;
      }
    }
    return undos;
  }

  private static Batch.Put put(long place, byte @Nullable [] undo) {
    byte[] key = Staging.tagged(Tables.Control.PAGE_UNDOS, Keys.of(place));
    return new Batch.Put(Spaces.CONTROL, key, undo);
  }

  /** Adds the undo of a batch's page to the puts that it will commit with. */
  void add(Batch batch, Page page, LastSheet start, LastSheet end, List<Batch.Put> puts) {
    if (page.changes().size() > MOST_CHANGES
        || !page.clears().isEmpty()
        || uncommitted.stream().anyMatch(it -> it.values == null)) {
      uncommitted.add(new Uncommitted(batch.id(), end.place(), null));
      return;
    }
    var values = new LinkedHashMap<Page.Target, byte @Nullable []>();
    for (Batch.Put put : batch.puts()) {
      if (Books.include(put.space(), put.key())) {
        values.put(new Page.Target(put.space(), put.key()), put.value());
      }
    }
    var back = new ArrayList<Page.Change>();
    values.forEach((target, value) -> back.add(Page.Change.between(target, value, latest(target))));
    uncommitted.add(new Uncommitted(batch.id(), end.place(), values));
    var undo = new Undo(end, start, new Page(batch.id(), back, List.of()));
    puts.add(put(end.place(), Undo.CODEC.encode(undo)));
  }

  private byte @Nullable [] latest(Page.Target target) {
    for (Uncommitted each : uncommitted.reversed()) {
      Map<Page.Target, byte @Nullable []> values = each.values;
      if (values != null && values.containsKey(target)) {
        return values.get(target);
      }
    }
    return store.get(target.space(), target.key());
  }

  /** Call it for each batch. */
  void deleteCommitted(List<Batch.Put> puts) {
    committed.forEach(place -> puts.add(put(place, null)));
    committed.clear();
  }

  void committed(long batch) {
    while (!uncommitted.isEmpty() && uncommitted.element().batch <= batch) {
      committed.add(uncommitted.remove().place);
    }
  }
}
