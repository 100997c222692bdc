package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.ScanIndex;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.replay.Spill;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys that an epoch has queued or drafted, and which of their cells differ from history. The
 * segments of their drafts are logged, so a new leader finds all of it again. A heavy draft is
 * spilled to the store. Past the epoch's {@link MemoryBudget} light ones are too, and keys that
 * only wait for the frontier leave for {@link StoredDrafts}.
 */
final class OpenKeys {
  /** What a draft may weigh before it is spilled, if memory is ample and if it is short. */
  static final int HEAVY_BYTES = 2 << 20;

  private static final int HEAVY_BYTES_IF_SHORT = 16 << 10;

  private static final int MAX_REPLACED = 4096;
  private static final int SMALL_SEGMENT_BYTES = 2048;
  private static final int KEY_BYTES = 400;
  private static final int SEGMENT_BYTES = 64;

  /** A heavier key stays in memory, since loading it would hold the partition's thread up. */
  private static final int MOST_STORED_BYTES = 64 << 10;

  /**
   * Storing writes all of a key, so a heavier one must have grown by a quarter since it last was.
   */
  private static final int LIGHT_BYTES = 1024;

  private final Staging staging;
  private final Clock clock;
  private final PendingLog<byte[]> log;
  private final StateTable<String, Publication.Progress> progress;
  private final Map<String, OpenKey> keys = new HashMap<>();

  private final ArrayDeque<OpenKey> switched = new ArrayDeque<>();
  private final ArrayDeque<OpenKey> spilled = new ArrayDeque<>();

  private final CachedDrafts cached;
  private final MemoryBudget memoryBudget;
  private final Settings settings;
  private final StoredDrafts stored;

  /** Those that were loaded since the last drain, perhaps only to be looked at. */
  private final List<OpenKey> loaded = new ArrayList<>();

  /** Of the stored keys that live actions have waited for, those that have had their turn. */
  private final Map<String, PartialProgress> served = new HashMap<>();

  private long weight;

  /** The last batch that indexed a draft of a key that has left memory. */
  private long storedIndexedIn;

  private int drafted;

  /** How a row differs from history, and whose it is. Nothing does if it has switched early. */
  record Marked(OpenKey key, long wrong, long changed) {}

  OpenKeys(Staging staging, int space, Clock clock, Settings settings, MemoryBudget memoryBudget) {
    this.staging = staging;
    this.clock = clock;
    this.settings = settings;
    this.memoryBudget = memoryBudget;
    cached = new CachedDrafts(memoryBudget);
    stored = new StoredDrafts(staging, space);
    progress =
        staging.table(
            space,
            Tables.Epoch.KEY_PROGRESS,
            key -> new Encoder().text(key).toBytes(),
            Publication.Progress.CODEC);
    log =
        new PendingLog<>(
            staging, space, Tables.Epoch.OPEN_KEYS, new Codec<>(Encoder::bytes, Decoder::bytes));
    log.recover(
        entry -> {
          Segment segment = Segment.read(entry.item());
          file(open(segment.key()), segment, entry);
        });
    keys.values().forEach(this::loadProgress);
  }

  static int pageSteps(Settings settings) {
    return 4 * settings.sliceSteps();
  }

  StoreReader store() {
    return staging.store();
  }

  OpenKey open(String name) {
    OpenKey key = find(name);
    return key != null ? key : create(name);
  }

  @Nullable OpenKey find(String name) {
    OpenKey key = keys.get(name);
    StoredDrafts.Draft draft = key == null ? stored.of(name) : null;
    return draft == null ? key : load(draft);
  }

  private OpenKey create(String name) {
    var key = new OpenKey(name, clock.read());
    keys.put(name, key);
    return key;
  }

  private OpenKey load(StoredDrafts.Draft draft) {
    OpenKey key = create(draft.key());
    for (byte[] segment : draft.segments()) {
      take(key, Segment.read(segment));
      key.stored = draft;
    }
    if (storedIndexedIn > staging.committedBatch()) {
      key.indexed(Position.END, storedIndexedIn, staging.committedBatch());
    }
    key.storedWeight = key.weight;
    key.partial = served.get(key.name);
    loadProgress(key);
    loaded.add(key);
    return key;
  }

  private void loadProgress(OpenKey key) {
    key.progress = Objects.requireNonNullElse(progress.get(key.name), Publication.Progress.NONE);
  }

  /** Some of the stored keys that the frontier has passed. */
  List<OpenKey> loadDue(Position frontier, int limit) {
    return load(stored.due.take(frontier.clock(), limit));
  }

  /** The same for the present partitions' frontier. Each comes once in a round of an outage. */
  List<OpenKey> loadCleared(Position frontier, int limit) {
    return load(stored.cleared.take(frontier.clock(), limit));
  }

  /** Whether any of those may be left. */
  boolean hasCleared(Position frontier) {
    return stored.cleared.mayHaveAny(frontier.clock());
  }

  void beginRound() {
    stored.cleared.restart();
    served.clear();
  }

  private List<OpenKey> load(List<StoredDrafts.Draft> drafts) {
    var due = new ArrayList<OpenKey>(0);
    for (StoredDrafts.Draft draft : drafts) {
      OpenKey key = keys.get(draft.key());
      due.add(key != null ? key : load(draft));
    }
    return due;
  }

  /** Whether a key that waits for the frontier should do so in the store. */
  boolean shouldStore(OpenKey key) {
    return isShort()
        && key.weight <= MOST_STORED_BYTES
        && (key.weight <= LIGHT_BYTES || 4 * key.weight >= 5 * key.storedWeight)
        && !key.overdue
        && !CachedDrafts.hasLongScans(key)
        && isIdle(key);
  }

  private boolean isShort() {
    return weight + cached.keptBytes() > memoryBudget.openKeys();
  }

  private boolean isVeryShort() {
    return weight + cached.keptBytes() > memoryBudget.heavyKeys();
  }

  /** Whether a key's segments weigh more than a job of this leader would have left. */
  boolean isOverweight(OpenKey key) {
    return key.weight > (isVeryShort() ? MOST_STORED_BYTES : HEAVY_BYTES);
  }

  /** It must not be used again, but opened afresh. */
  void store(OpenKey key, Position due) {
    long last = Objects.requireNonNull(key.status).last().clock();
    var draft =
        new StoredDrafts.Draft(
            new StoredDrafts.Due(due.clock(), last), key.name, key.allSegments());
    releaseSegments(key);
    stored.add(draft, key.partial != null && key.partial.isDone(key.status));
    storedIndexedIn = Math.max(storedIndexedIn, key.indexedIn);
    forget(key);
  }

  private void forget(OpenKey key) {
    // Otherwise each retry of such an action would ask for another turn, and the seal never end.
    if (key.partial != null && key.partial.hurried && key.partial.isDone(key.status)) {
      served.put(key.name, key.partial);
    }
    cached.remove(key);
    keys.remove(key.name);
    loseDraft(key);
  }

  boolean isIdle(OpenKey key) {
    return !key.busy && key.queue == null && !key.progress.switching() && isSettled(key);
  }

  Collection<OpenKey> all() {
    return keys.values();
  }

  /** Whether any key has a draft that is not history yet. */
  boolean hasDrafts() {
    return drafted > 0 || !stored.isEmpty();
  }

  @Nullable Marked mark(RowRef row) {
    OpenKey key = hasDrafts() ? find(Terms.keyOf(row)) : null;
    if (key == null
        || key.status == null
        || (!Terms.isRange(row) && key.progress.hasSwitched(row))) {
      return null;
    }
    Marked mark = marksOf(key).get(row);
    if (mark == null && key.spill != null) {
      Segment.RowMark older = key.spill.mark(row, staging.store());
      return older == null ? null : new Marked(key, older.wrong(), older.changed());
    }
    return mark == null || mark.changed == 0 ? null : mark;
  }

  /** Whether a row has switched ahead of its turn. */
  boolean hasSwitchedEarly(OpenKey key, RowRef row) {
    Marked mark = key.progress.switching() ? marksOf(key).get(row) : null;
    return mark != null && mark.changed == 0;
  }

  private static Map<RowRef, Marked> marksOf(OpenKey key) {
    if (key.marks == null) {
      key.marks = new HashMap<>();
      key.allSegments().forEach(only -> mark(key, Segment.read(only)));
    }
    return key.marks;
  }

  private static void mark(OpenKey key, Segment segment) {
    Map<RowRef, Marked> marks = marksOf(key);
    for (Segment.RowMark row : segment.rows()) {
      marks.put(row.row(), new Marked(key, row.wrong(), row.changed()));
    }
  }

  /** How far the draft has got that has yet to change a row, or null if there is none. */
  Publication.@Nullable Progress unswitched(RowRef row) {
    Marked mark = mark(row);
    return mark == null || mark.key.progress.hasSwitched(row) ? null : mark.key.progress;
  }

  /** Whether the store has all of a key's history, and all that it has spilled. */
  boolean isSettled(OpenKey key) {
    return Math.max(key.switchedIn, key.spilledIn) <= staging.committedBatch();
  }

  /** A hot key need not wait for its last spill. No job may have it. */
  boolean canBeDrafted(OpenKey key) {
    return isSettled(key)
        || (key.switchedIn <= staging.committedBatch()
            && key.draft != null
            && key.draft.holdsSpill()
            && key.draft.weight() <= mostDraftBytes());
  }

  private long mostDraftBytes() {
    return isVeryShort() ? Math.min(HEAVY_BYTES_IF_SHORT, memoryBudget.openKeys()) : HEAVY_BYTES;
  }

  /** Hands a key to a job that sees the actions up to a clock value. */
  Lease lend(OpenKey key, long through) {
    key.busy = true;
    cached.remove(key);
    List<ScanIndex.Replaced> replaced = List.of();
    if (key.replaced != null) {
      replaced = new ArrayList<>();
      while (!key.replaced.isEmpty() && key.replaced.getFirst().position().clock() <= through) {
        replaced.add(key.replaced.removeFirst());
      }
    }
    var lease =
        new Lease(
            key,
            key.scansAreStale ? null : replaced,
            pageSteps(settings),
            mostDraftBytes(),
            isSettled(key));
    key.scansAreStale = through < key.replacedAfter;
    return lease;
  }

  /** Takes a key back, once whatever its job found has been queued. */
  void takeBack(Lease lease) {
    OpenKey key = lease.key;
    key.busy = false;
    key.draftSize = lease.size();
    boolean wanted = key.queue != null || (key.status != null && lease.isDear());
    key.draft = wanted && key.switchedIn <= staging.committedBatch() ? lease.draft : null;
    cached.add(key, lease.pinned);
    closeIfIdle(key);
  }

  /** History has changed beneath a key, which no job has. */
  void dropCache(String name) {
    OpenKey key = keys.get(name);
    if (key != null) {
      cached.remove(key);
      key.draft = null;
    }
  }

  /** A job has spilled all of a key's draft. */
  void spilled(OpenKey key, Spill.Written spill) {
    var _ = marksOf(key);
    releaseSegments(key);
    key.stored = null;
    key.storedWeight = 0;
    weight -= key.weight - KEY_BYTES;
    key.weight = KEY_BYTES;
    write(key, spill);
    spilled.add(key);
  }

  /** A job has spilled some of a key's first segments, but not all. */
  void spilled(OpenKey key, Spill.Written spill, int segments) {
    var _ = marksOf(key);
    for (PendingLog.Entry<byte[]> entry : key.segments.subList(0, segments)) {
      log.release(entry);
      key.weight -= SEGMENT_BYTES + entry.item().length;
      weight -= SEGMENT_BYTES + entry.item().length;
    }
    key.segments.subList(0, segments).clear();
    write(key, spill);
  }

  private void write(OpenKey key, Spill.Written spill) {
    spill.puts().forEach(put -> staging.put(put.space(), put.key(), put.value()));
    add(key, spill.base());
    key.spilledIn = staging.openBatch();
  }

  void add(OpenKey key, Segment segment) {
    staging.hold(segment.bytes().length);
    file(key, segment, log.add(segment.bytes()));
  }

  private void file(OpenKey key, Segment segment, PendingLog.Entry<byte[]> entry) {
    take(key, segment);
    key.segments.add(segment.spill() == null ? key.segments.size() : 0, entry);
  }

  private void take(OpenKey key, Segment segment) {
    if (key.marks != null || key.weight + segment.bytes().length > SMALL_SEGMENT_BYTES) {
      mark(key, segment);
    }
    int more = (key.status == null ? KEY_BYTES : SEGMENT_BYTES) + segment.bytes().length;
    key.weight += more;
    weight += more;
    drafted += key.status == null ? 1 : 0;
    key.status = segment.spill() == null || key.status == null ? segment.status() : key.status;
    key.spill = segment.spill() == null ? key.spill : segment.spill();
  }

  private void releaseSegments(OpenKey key) {
    for (int index = 0; index < key.segments.size(); index++) {
      log.release(key.segments.get(index));
    }
    key.segments.clear();
    if (key.stored != null) {
      stored.remove(key.stored);
    }
  }

  private void loseDraft(OpenKey key) {
    drafted--;
    weight -= key.weight;
    key.weight = 0;
    key.storedWeight = 0;
    key.stored = null;
    key.spill = null;
    key.marks = null;
    key.status = null;
  }

  /** Part of a key's draft has become history. */
  void advance(OpenKey key, Publication step) {
    key.progress = step.progress();
    key.status = step.status();
    key.finalRows = step.rest();
    progress.put(key.name, step.progress());
    step.rows().forEach(patch -> marksOf(key).remove(patch.row()));
  }

  /** Some of a key's cells have switched, and a segment takes them out of its draft. */
  void switchedPart(OpenKey key, Segment rest) {
    add(key, rest);
    key.switchedIn = staging.openBatch();
  }

  /** All of a key's draft has become history. */
  void switched(OpenKey key) {
    releaseSegments(key);
    loseDraft(key);
    if (!key.progress.equals(Publication.Progress.NONE)) {
      progress.put(key.name, null);
    }
    key.progress = Publication.Progress.NONE;
    key.overdue = false;
    key.finalRows = null;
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

  void closeIfIdle(OpenKey key) {
    if (!key.busy && key.queue == null && key.status == null && isSettled(key)) {
      cached.remove(key);
      keys.remove(key.name, key);
    }
  }

  /** Call it before each seal. */
  void flush() {
    log.flush();
    for (OpenKey key : loaded) {
      // Its turn to be handed out is still to come, or it would have a place or a job.
      if (key.stored != null && key.segments.isEmpty() && key.dueAt == null && isIdle(key)) {
        forget(key);
      }
    }
    loaded.clear();
    while (!spilled.isEmpty() && isSettled(spilled.getFirst())) {
      spilled.removeFirst().marks = null; // The store can now answer for most of them.
    }
    while (!switched.isEmpty() && isSettled(switched.getFirst())) {
      closeIfIdle(switched.removeFirst());
    }
  }
}
