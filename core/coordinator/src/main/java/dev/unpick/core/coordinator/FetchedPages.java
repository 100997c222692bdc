package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.books.Sheet;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores the sheets that partitions have given back, and applies those that follow the books. */
final class FetchedPages {
  private static final int MOST_PAGES_PER_BATCH = 1024;
  private static final long BYTES_PER_BATCH = 4 << 20;

  /** More histories than this never part at one sheet. */
  private static final int MOST_BRANCHES = 64;

  private record Key(long previous, long id) {
    byte[] bytes() {
      return ByteBuffer.allocate(2 * Long.BYTES).putLong(previous).putLong(id).array();
    }
  }

  private record Found(Page page, LastSheet end) {}

  private final Staging staging;
  private final StateTable<Key, Sheet> sheets;
  private final long restoreLineage;

  /** Those of the open batch. */
  private final Map<Page.Target, byte @Nullable []> puts = new LinkedHashMap<>();

  /** See {@link PageUndos#in}. It is empty once any page has been applied. */
  private List<PageUndos.Undo> undos;

  private long bytes;
  private LastSheet last;

  /** The batch of the last page, or else the last of the coordinator that was resumed. */
  private long leadersBatch;

  FetchedPages(Staging staging, long restoreLineage) {
    this.restoreLineage = restoreLineage;
    this.staging = staging;
    sheets = staging.table(Spaces.FETCHED_PAGES, Tables.Fetched.SHEETS, Key::bytes, Sheet.CODEC);
    last = LastSheet.in(staging.store());
    undos = PageUndos.in(staging.store());
    leadersBatch = ValueFormat.lastLeadersBatch(staging.store());
  }

  LastSheet last() {
    return last;
  }

  /** The sheets from this place on may be of use. */
  long firstWanted() {
    return (undos.isEmpty() ? last : undos.getLast().to()).place() + 1;
  }

  long leadersBatch() {
    return leadersBatch;
  }

  void add(Sheet sheet) {
    sheets.put(new Key(sheet.previous(), sheet.id()), sheet);
  }

  /** Puts the next pages into the open batch, once all before are committed. False at the end. */
  boolean applySome() {
    int count = 0;
    bytes = 0;
    takeBackStrayPages();
    // A batch clears after it puts, so a page that clears is the last of its batch.
    for (boolean hasCleared = false;
        !hasCleared && count < MOST_PAGES_PER_BATCH && bytes < BYTES_PER_BATCH;
        count++) {
      Found next = pageAfter(last);
      if (next == null) {
        break;
      }
      // A restore to a time of the rebuilding has left marks, which earlier pages must not undo.
      boolean isEarlier = next.end.lineage() < restoreLineage;
      next.page.changes().stream()
          .filter(it -> !isEarlier || it.target().space() != Spaces.BACKUP)
          .forEach(this::apply);
      next.page.clears().forEach(staging::clear);
      hasCleared = !next.page.clears().isEmpty();
      last = next.end;
      leadersBatch = next.page.batch();
    }
    if (count > 0) {
      Batch.Put end = last.asPut();
      staging.put(end.space(), end.key(), end.value());
      puts.forEach((target, value) -> staging.put(target.space(), target.key(), value));
      puts.clear();
    }
    return count > 0;
  }

  /** A page was never committed if the partitions have another in its place. */
  private void takeBackStrayPages() {
    int stray = 0;
    for (int count = 1; count <= undos.size(); count++) {
      PageUndos.Undo undo = undos.get(count - 1);
      Found other = pageAfter(undo.to());
      if (other != null
          && !other.end.equals(undo.from())
          && other.end.lineage() >= undo.from().lineage()) {
        stray = count;
      }
    }
    for (PageUndos.Undo undo : undos.subList(0, stray)) {
      undo.changes().changes().forEach(this::apply);
      last = undo.to();
    }
    if (stray > 0) {
      staging
          .store()
          .entries(Spaces.UNCOPIED_PAGES, Keys.of(last.place() + 1), null, stray)
          .forEachRemaining(it -> staging.put(Spaces.UNCOPIED_PAGES, it.key(), null));
    }
    undos = List.of();
  }

  private void apply(Page.Change change) {
    Page.Target target = change.target();
    byte[] key = target.key();
    byte[] value = change.bytes();
    if (change.isDelta()) {
      byte[] before =
          puts.containsKey(target) ? puts.get(target) : staging.store().get(target.space(), key);
      value = Delta.apply(requireNonNull(before), requireNonNull(value));
    }
    puts.put(target, value);
    bytes += key.length + (value == null ? 0 : value.length);
    // A webhook that was added or removed in the lost time is not the one that this store has.
    if (target.space() == Spaces.WEBHOOKS && key[0] == Tables.Webhooks.ADDITIONS) {
      byte[] subscription = Staging.tagged(Tables.Webhooks.BY_NAME, Staging.untagged(key));
      puts.put(new Page.Target(Spaces.WEBHOOKS, subscription), null);
    }
  }

  /** Null unless all its sheets are here. */
  private @Nullable Found pageAfter(LastSheet end) {
    var whole = new ByteArrayOutputStream();
    for (Sheet sheet = after(end); sheet != null; sheet = after(LastSheet.of(sheet))) {
      whole.writeBytes(sheet.bytes());
      if (sheet.endsPage()) {
        return new Found(Page.CODEC.decode(whole.toByteArray()), LastSheet.of(sheet));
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
        .filter(it -> it.restore() <= restoreLineage)
        .max(Comparator.comparingLong(Sheet::lineage).thenComparingLong(Sheet::place))
        .orElse(null);
  }
}
