package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.Sheet;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes a page of each batch that changes the books. The page commits with that batch, and stays
 * until enough partitions have it, so that the next leader can send it too.
 */
final class UncopiedPages {
  /** With more than this to copy, committed sheets are left to the store. */
  private static final long HEAP_BYTES = 4 << 20;

  private static final class Entry {
    final long id;
    final int bytes;
    final long batch;
    @Nullable Sheet sheet;

    Entry(Sheet sheet, long batch) {
      id = sheet.id();
      bytes = sheet.bytes().length;
      this.batch = batch;
    }
  }

  private final Store store;
  private final long tenure;
  private final long restore;
  private final PageUndos undos;
  private final Page.Writer writer = new Page.Writer();

  /** By place. */
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();

  /** The places of the sheets that the next batch deletes. */
  private final List<Long> copied = new ArrayList<>();

  private LastSheet last;
  private long copiedThrough;
  private long bytes;

  UncopiedPages(Store store, long tenure, long restore) {
    this.restore = restore;
    this.store = store;
    this.tenure = tenure;
    undos = new PageUndos(store);
    last = LastSheet.in(store);
    store.forEach(Spaces.UNCOPIED_PAGES, it -> note(Sheet.CODEC.decode(it.value()), 0));
    copiedThrough = entries.isEmpty() ? last.place() : 0;
  }

  private Entry note(Sheet sheet, long batch) {
    var entry = new Entry(sheet, batch);
    entries.put(sheet.place(), entry);
    bytes += entry.bytes;
    return entry;
  }

  /**
   * Returns the batch with its page, if it needs one.
   *
   * @param isNamed whether a stamp may name the batch, so that even an empty page is needed
   */
  Batch add(Batch batch, boolean isNamed, long lineage, long now) {
    Page page = writer.pageOf(batch);
    var puts = new ArrayList<>(batch.puts());
    copied.forEach(place -> puts.add(new Batch.Put(Spaces.UNCOPIED_PAGES, Keys.of(place), null)));
    copied.clear();
    undos.deleteCommitted(puts);
    if (isNamed || !page.isEmpty()) {
      LastSheet start = last;
      byte[] whole = Page.CODEC.encode(page);
      for (int from = 0; from < whole.length; from += Sheet.MOST_BYTES) {
        int to = Math.min(whole.length, from + Sheet.MOST_BYTES);
        long place = Math.max(last.place() + 1, now);
        long id = Hashes.of(Hashes.of(last.id(), tenure), place);
        byte[] piece = Arrays.copyOfRange(whole, from, to);
        var sheet = new Sheet(place, id, last.link(), lineage, restore, to == whole.length, piece);
        note(sheet, batch.id()).sheet = sheet;
        last = LastSheet.of(sheet);
        puts.add(new Batch.Put(Spaces.UNCOPIED_PAGES, Keys.of(place), Sheet.CODEC.encode(sheet)));
      }
      puts.add(last.asPut());
      undos.add(batch, page, start, last, puts);
    }
    return batch.withPuts(puts);
  }

  void committed(long batch) {
    undos.committed(batch);
    if (bytes > HEAP_BYTES) {
      for (Entry entry : entries.descendingMap().values()) {
        if (entry.sheet == null) {
          break;
        }
        entry.sheet = entry.batch <= batch ? null : entry.sheet;
      }
    }
  }

  /** The place of the last sheet that needs copies, or had needed them. */
  long end() {
    return entries.isEmpty() ? copiedThrough : entries.lastKey();
  }

  /** Every later sheet has this place, or a later one. */
  long nextPlace() {
    return last.place() + 1;
  }

  long copiedThrough() {
    return copiedThrough;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  boolean has(long place, long id) {
    Entry entry = entries.get(place);
    return entry != null && entry.id == id;
  }

  /** The next sheets after a place, as many as fit in a message. */
  List<Sheet> after(long place) {
    var sheets = new ArrayList<Sheet>();
    long size = 0;
    for (var next = entries.higherEntry(place);
        next != null && size < BookMessage.ENOUGH_BYTES;
        next = entries.higherEntry(next.getKey())) {
      Sheet held = next.getValue().sheet;
      sheets.add(held != null ? held : load(next.getKey()));
      size += next.getValue().bytes;
    }
    return sheets;
  }

  private Sheet load(long place) {
    return Sheet.CODEC.decode(requireNonNull(store.get(Spaces.UNCOPIED_PAGES, Keys.of(place))));
  }

  /** Enough partitions have the sheets up to a place. */
  void forgetThrough(long place) {
    var done = entries.headMap(place, true);
    copied.addAll(done.keySet());
    done.values().forEach(entry -> bytes -= entry.bytes);
    done.clear();
    copiedThrough = Math.max(copiedThrough, place);
  }
}
