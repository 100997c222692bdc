package dev.unpick.core.coordinator;

import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.Sheet;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores the sheets that partitions have given back, and applies those that follow the books. */
final class FetchedPages {
  private static final int MOST_PAGES_PER_BATCH = 1024;

  /** More histories than this never part at one sheet. */
  private static final int MOST_BRANCHES = 64;

  private record Key(long previous, long id) {
    byte[] bytes() {
      return ByteBuffer.allocate(2 * Long.BYTES).putLong(previous).putLong(id).array();
    }
  }

  private record Target(int space, ByteBuffer key) {}

  private record Page(Batch changes, LastSheet end, int bytes) {}

  private final Staging staging;
  private final StateTable<Key, Sheet> sheets;
  private LastSheet last;

  /** The batch of the last page, or else the last of the coordinator that was resumed. */
  private long leadersBatch;

  FetchedPages(Staging staging) {
    this.staging = staging;
    sheets = staging.table(Spaces.FETCHED_PAGES, Tables.Fetched.SHEETS, Key::bytes, Sheet.CODEC);
    last = LastSheet.in(staging.store());
    leadersBatch = ValueFormat.lastLeadersBatch(staging.store());
  }

  LastSheet last() {
    return last;
  }

  long leadersBatch() {
    return leadersBatch;
  }

  void add(Sheet sheet) {
    sheets.put(new Key(sheet.previous(), sheet.id()), sheet);
  }

  /** Puts the next pages into the open batch, which must have none. Returns false at the end. */
  boolean applySome() {
    var puts = new LinkedHashMap<Target, Batch.Put>();
    long bytes = 0;
    int count = 0;
    // A batch clears after it puts, so a page that clears is the last of its batch.
    for (boolean hasCleared = false;
        !hasCleared && count < MOST_PAGES_PER_BATCH && bytes < BookMessage.ENOUGH_BYTES;
        count++) {
      Page page = next();
      if (page == null) {
        break;
      }
      page.changes.puts().forEach(put -> note(put, puts));
      page.changes.clears().forEach(staging::clear);
      hasCleared = !page.changes.clears().isEmpty();
      bytes += page.bytes;
      last = page.end;
      leadersBatch = page.changes.id();
    }
    if (count > 0) {
      note(last.asPut(), puts);
      puts.values().forEach(put -> staging.put(put.space(), put.key(), put.value()));
    }
    return count > 0;
  }

  /** A webhook that was added or removed in the lost time is not the one that this store has. */
  private static void note(Batch.Put put, Map<Target, Batch.Put> puts) {
    puts.put(new Target(put.space(), ByteBuffer.wrap(put.key())), put);
    if (put.space() == Spaces.WEBHOOKS && put.key()[0] == Tables.Webhooks.ADDITIONS) {
      byte[] key = Staging.tagged(Tables.Webhooks.BY_NAME, Staging.untagged(put.key()));
      note(new Batch.Put(Spaces.WEBHOOKS, key, null), puts);
    }
  }

  /** Null unless all its sheets are here. */
  private @Nullable Page next() {
    var whole = new ByteArrayOutputStream();
    for (Sheet sheet = after(last); sheet != null; sheet = after(LastSheet.of(sheet))) {
      whole.writeBytes(sheet.bytes());
      if (sheet.endsPage()) {
        Batch changes = BatchCodec.BATCH.decode(whole.toByteArray());
        return new Page(changes, LastSheet.of(sheet), whole.size());
      }
    }
    return null;
  }

  /** Where histories part, the later one has heard from every partition of the earlier. */
  private @Nullable Sheet after(LastSheet sheet) {
    byte[] from = Staging.tagged(Tables.Fetched.SHEETS, Keys.of(sheet.link()));
    byte[] to = Arrays.copyOf(from, from.length + Long.BYTES + 1);
    Arrays.fill(to, from.length, to.length, (byte) -1);
    return sheets.scan(from, to, MOST_BRANCHES).stream()
        .map(StateTable.Found::value)
        .max(Comparator.comparingLong(Sheet::lineage).thenComparingLong(Sheet::place))
        .orElse(null);
  }
}
