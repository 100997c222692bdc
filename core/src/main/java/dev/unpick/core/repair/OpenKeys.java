package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.core.replay.KeyDraft;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.ScanIndex;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys that an epoch has queued or drafted, and which of their cells differ from history. The
 * segments of their drafts are logged, so a new leader finds all of it again.
 */
final class OpenKeys {
  private static final int CACHED_PER_CACHE_ENTRY = 32;

  /** A smaller draft is built again sooner than it is kept, and a larger one is never dropped. */
  private static final int LEAST_CACHED = 24;

  private static final int MOST_DROPPED = 2048;
  private static final int MAX_REPLACED = 4096;
  private static final int SMALL_SEGMENT_BYTES = 2048;

  private final Staging staging;
  private final Clock clock;
  private final PendingLog<byte[]> log;
  private final Shelf<String, Publication.Progress> progress;
  private final Map<String, OpenKey> keys = new HashMap<>();

  private final ArrayDeque<OpenKey> switched = new ArrayDeque<>();

  /** Those whose drafts may be dropped, least recently used first. */
  private final SequencedSet<OpenKey> cached = new LinkedHashSet<>();

  private final long maxCachedSize;
  private long cachedSize;
  private int drafted;

  /** How a row differs from history, and whose it is. */
  record Marked(OpenKey key, long wrong, long changed) {}

  /** A key's draft, on its way to a job. */
  static final class Lease {
    final OpenKey key;
    final Publication.Progress progress;
    private final List<byte[]> segments;
    private final @Nullable List<ScanIndex.Replaced> replaced;
    private @Nullable KeyDraft draft;

    /** Whether the draft holds a search that was paused, or anything else that would be missed. */
    boolean pinned;

    private Lease(OpenKey key, @Nullable List<ScanIndex.Replaced> replaced) {
      this.key = key;
      this.replaced = replaced;
      progress = key.progress;
      draft = key.draft;
      segments = draft != null || key.segments.isEmpty() ? List.of() : key.loggedSegments();
    }

    /** For the job's thread, once. */
    KeyDraft open() {
      if (draft == null) {
        draft = new KeyDraft(key.name, segments);
      }
      draft.catchUp(replaced);
      return draft;
    }
  }

  OpenKeys(Staging staging, int space, Clock clock, Settings settings) {
    this.staging = staging;
    this.clock = clock;
    maxCachedSize = (long) CACHED_PER_CACHE_ENTRY * settings.cacheEntries();
    progress =
        staging.shelf(
            space, 'p', key -> new Encoder().text(key).toBytes(), Publication.Progress.CODEC);
    log = new PendingLog<>(staging, space, 'K', new Codec<>(Encoder::bytes, Decoder::bytes));
    log.recover(
        entry -> {
          Segment segment = Segment.read(entry.item());
          file(open(segment.key()), segment, entry);
        });
    for (Shelf.Found<Publication.Progress> found : progress.all('p')) {
      open(new Decoder(Staging.untagged(found.key())).text()).progress = found.value();
    }
  }

  OpenKey open(String name) {
    OpenKey key = keys.get(name);
    if (key == null) {
      key = new OpenKey(name, clock.read());
      keys.put(name, key);
    }
    return key;
  }

  Collection<OpenKey> all() {
    return keys.values();
  }

  /** Whether any key has a draft that is not history yet. */
  boolean hasDrafts() {
    return drafted > 0;
  }

  @Nullable Marked mark(RowRef row) {
    OpenKey key = drafted == 0 ? null : keys.get(Terms.keyOf(row));
    return key == null || key.status == null ? null : marksOf(key).get(row);
  }

  private static Map<RowRef, Marked> marksOf(OpenKey key) {
    if (key.marks == null) {
      key.marks = new HashMap<>();
      key.segments.forEach(only -> mark(key, Segment.read(only.item())));
    }
    return key.marks;
  }

  private static void mark(OpenKey key, Segment segment) {
    Map<RowRef, Marked> marks = marksOf(key);
    for (Segment.RowMark row : segment.rows()) {
      marks.put(row.row(), new Marked(key, row.wrong(), row.changed()));
    }
  }

  /** The cells of a row whose published values at a read point may be wrong. */
  long suspectCells(RowRef row, Position point) {
    Marked mark = mark(row);
    if (mark == null || !Objects.requireNonNull(mark.key.status).first().isBefore(point)) {
      return 0;
    }
    return point.clock() >= clock.read() ? mark.wrong : mark.changed;
  }

  /** How far the draft has got that has yet to change a row, or null if there is none. */
  Publication.@Nullable Progress unswitched(RowRef row) {
    Marked mark = mark(row);
    return mark == null || mark.key.progress.hasSwitched(row) ? null : mark.key.progress;
  }

  /** Whether the store has all of a key's history. */
  boolean isSettled(OpenKey key) {
    return key.switchedIn <= staging.committedBatch();
  }

  /** Hands a key to a job that sees the actions up to a clock value. */
  Lease lend(OpenKey key, long through) {
    key.busy = true;
    uncache(key);
    List<ScanIndex.Replaced> replaced = List.of();
    if (key.replaced != null) {
      replaced = new ArrayList<>();
      while (!key.replaced.isEmpty() && key.replaced.getFirst().position().clock() <= through) {
        replaced.add(key.replaced.removeFirst());
      }
    }
    var lease = new Lease(key, key.scansAreStale ? null : replaced);
    key.scansAreStale = through < key.replacedAfter;
    return lease;
  }

  /** Takes a key back, once whatever its job found has been queued. */
  void takeBack(Lease lease) {
    OpenKey key = lease.key;
    key.busy = false;
    key.draftSize = lease.draft == null ? 0 : lease.draft.size();
    boolean wanted = key.queue != null || (key.status != null && key.draftSize >= LEAST_CACHED);
    key.draft = wanted && isSettled(key) ? lease.draft : null;
    if (key.draft != null && !lease.pinned && key.draftSize <= MOST_DROPPED) {
      cached.add(key);
      cachedSize += key.draftSize;
    }
    while (cachedSize > maxCachedSize) {
      OpenKey coldest = cached.getFirst();
      uncache(coldest);
      coldest.draft = null;
    }
    closeIfIdle(key);
  }

  private void uncache(OpenKey key) {
    if (key.draft != null && cached.remove(key)) {
      cachedSize -= key.draftSize;
    }
  }

  void add(OpenKey key, Segment segment) {
    staging.hold(segment.bytes().length);
    file(key, segment, log.add(segment.bytes()));
  }

  private void file(OpenKey key, Segment segment, PendingLog.Entry<byte[]> entry) {
    if (key.status != null || segment.bytes().length > SMALL_SEGMENT_BYTES) {
      mark(key, segment);
    }
    drafted += key.status == null ? 1 : 0;
    key.segments.add(entry);
    key.status = segment.status();
  }

  /** Part of a key's draft has become history. */
  void advance(OpenKey key, Publication step) {
    key.progress = step.progress();
    key.status = step.status();
    progress.put(key.name, step.progress());
    step.rows().forEach(patch -> marksOf(key).remove(patch.row()));
  }

  /** All of a key's draft has become history. */
  void switched(OpenKey key) {
    for (int index = 0; index < key.segments.size(); index++) {
      log.release(key.segments.get(index));
    }
    if (!key.progress.equals(Publication.Progress.NONE)) {
      progress.put(key.name, null);
    }
    drafted--;
    key.segments.clear();
    key.marks = null;
    key.status = null;
    key.progress = Publication.Progress.NONE;
    key.overdue = false;
    key.switchedIn = staging.openBatch();
    switched.add(key);
  }

  /** A live action has been committed. A draft's scans must hear of the rows that it replaces. */
  void ran(Action action, Schema schema) {
    OpenKey key = keys.get(action.key());
    if (key == null) {
      return;
    }
    key.ranThrough = action.position().clock();
    for (Write write : action.run().writes()) {
      if (write.isWholeRow() && schema.isScannable(write.row().table())) {
        if (key.replaced == null || key.replaced.size() == MAX_REPLACED) {
          key.scansAreStale |= key.replaced != null;
          key.replacedAfter = key.replaced == null ? key.replacedAfter : clock.read();
          key.replaced = new ArrayDeque<>(2);
        }
        key.replaced.add(new ScanIndex.Replaced(write.row(), action.position()));
      }
    }
  }

  private void closeIfIdle(OpenKey key) {
    if (!key.busy && key.queue == null && key.status == null && isSettled(key)) {
      uncache(key);
      keys.remove(key.name, key);
    }
  }

  /** Call it before each seal. */
  void flush() {
    log.flush();
    while (!switched.isEmpty() && isSettled(switched.getFirst())) {
      closeIfIdle(switched.removeFirst());
    }
  }
}
