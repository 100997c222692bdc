package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The visits that are still to be made. The first are held in memory by key, and logged. Past its
 * budget the rest are in a {@link FarEnd}, of which their keys know nothing. So no job drafts as
 * far as those, and no key begins to switch while there are any.
 */
final class RepairQueue {

  private static final long MOST_BYTES = 48 << 20;
  private static final int ORDINARY_VISIT_BYTES = 512;
  private static final int AMPLE_PER_SLICE_STEP = 64;

  private final Staging staging;
  private final OpenKeys keys;
  private final UsedCells used;
  private final MemoryBudget memoryBudget;
  private final PendingLog<Queued> log;
  private final FarEnd<Queued> far;
  private final int ample;

  /** Every visit, those that jobs have taken included. */
  private final PositionQueue<Queued> pending = new PositionQueue<>();

  private final PositionQueue<OpenKey> ready = new PositionQueue<>();

  /** Those whose jobs would not yet find what they need in the store. */
  private final List<OpenKey> parked = new ArrayList<>();

  /** Those whose last visits in memory have gone to the store. */
  private final List<OpenKey> emptied = new ArrayList<>();

  private long parkedAtBatch;
  private long weight;

  record Queued(String key, Position position, Visit visit) {
    static final Codec<Queued> CODEC = new Codec<>(Queued::write, Queued::read);

    /** A call that exists only in the replay has its position with it, which may be long. */
    private static void write(Encoder out, Queued queued) {
      Visit.CODEC.writer().accept(out.text(queued.key), queued.visit);
      if (queued.visit.created() == null) {
        out.position(queued.position);
      }
    }

    private static Queued read(Decoder in) {
      String key = in.text();
      Visit visit = Visit.CODEC.reader().apply(in);
      Action created = visit.created();
      return new Queued(key, created == null ? in.position() : created.position(), visit);
    }
  }

  /**
   * The first visits of a key, for a job.
   *
   * @param end where the visits begin that it has not been given
   */
  record Taken(Lease lease, List<PendingLog.Entry<Queued>> entries, Position end) {
    /** For the job's thread. */
    TreeMap<Position, Visit> visits() {
      var visits = new TreeMap<Position, Visit>();
      for (int index = 0; index < entries.size(); index++) {
        visits.put(entries.get(index).item().position, entries.get(index).item().visit);
      }
      return visits;
    }
  }

  RepairQueue(
      Staging staging, long epoch, OpenKeys keys, Settings settings, MemoryBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
    this.staging = staging;
    this.keys = keys;
    used = new UsedCells(staging, epoch);
    ample = AMPLE_PER_SLICE_STEP * settings.sliceSteps();
    log = new PendingLog<>(staging, Spaces.ofEpoch(epoch), Tables.Epoch.QUEUE, Queued.CODEC);
    far = new FarEnd<>(staging, Spaces.ofEpoch(epoch), Tables.Epoch.FAR_VISITS, Queued.CODEC);
    var recovered = new ArrayList<PendingLog.Entry<Queued>>();
    log.recover(recovered::add);
    for (PendingLog.Entry<Queued> entry : recovered) {
      if (!entry.item().position.isBefore(far.first())) { // A job had taken it.
        log.release(entry);
        addFar(entry.item().key, entry.item().position, entry.item().visit, true);
        continue;
      }
      OpenKey key = keys.open(entry.item().key);
      int index = indexOf(key, entry.item().position);
      if (index >= 0) {
        log.release(entry);
        add(key, entry.item().position, entry.item().visit, false);
      } else {
        file(key, index, entry);
      }
    }
  }

  UsedCells used() {
    return used;
  }

  void add(String key, Position position, Visit visit) {
    if (position.isBefore(far.first())) {
      hold(keys.open(key), position, visit, false);
    } else {
      addFar(key, position, visit, false);
    }
  }

  /** A visit that a job hands back is older than any that has been queued meanwhile. */
  void add(OpenKey key, Position position, Visit visit, boolean older) {
    if (position.isBefore(far.first())) {
      hold(key, position, visit, older);
    } else {
      addFar(key.name, position, visit, older);
    }
  }

  private void addFar(String key, Position position, Visit visit, boolean older) {
    var visits = new ArrayList<Queued>(1);
    Visit merged = visit;
    for (Queued other : far.at(position)) {
      if (other.key.equals(key)) {
        merged = other.visit.plus(visit, older);
      } else {
        visits.add(other);
      }
    }
    visits.add(new Queued(key, position, merged.unloaded()));
    far.put(position, visits);
  }

  private void hold(OpenKey key, Position position, Visit visit, boolean older) {
    int index = indexOf(key, position);
    var queued = index < 0 ? null : Objects.requireNonNull(key.queue).get(index);
    Visit merged = queued == null ? visit : queued.item().visit.plus(visit, older);
    // A loaded action saves a read only if the visit is made soon, and each collection copies it.
    file(
        key,
        index,
        log.add(new Queued(key.name, position, isAmple() ? merged.unloaded() : merged)));
    if (queued != null) {
      release(queued);
    }
  }

  /** The index of a key's visit to a position, or the complement of where it would be. */
  private static int indexOf(OpenKey key, Position position) {
    List<PendingLog.Entry<Queued>> queue = Objects.requireNonNullElse(key.queue, List.of());
    int low = 0;
    int high = queue.size() - 1;
    // Most come in rising order, so the last is tried first.
    for (int middle = high; low <= high; middle = (low + high) >>> 1) {
      int order = queue.get(middle).item().position.compareTo(position);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return ~low;
  }

  /** How many of a key's visits are at or before a position. */
  static int countThrough(OpenKey key, Position position) {
    int index = indexOf(key, position);
    return index < 0 ? ~index : index + 1;
  }

  private void file(OpenKey key, int index, PendingLog.Entry<Queued> entry) {
    Queued queued = entry.item();
    if (key.queue == null) {
      key.queue = new ArrayList<>(2);
    }
    if (index < 0) {
      key.queue.add(~index, entry);
    } else {
      key.queue.set(index, entry);
    }
    pending.add(queued.position, queued);
    weight += queued.visit.weight();
    if (key.readyAt == null || queued.position.isBefore(key.readyAt)) {
      review(key);
    }
  }

  void release(PendingLog.Entry<Queued> entry) {
    log.release(entry);
    weight -= entry.item().visit.weight();
    pending.remove(entry.item().position, entry.item());
  }

  /** Call it whenever a key goes to a job or comes back. */
  void review(OpenKey key) {
    if (key.readyAt != null) {
      ready.remove(key.readyAt, key);
    }
    key.readyAt =
        key.queue == null || key.busy || key.progress.switching()
            ? null
            : key.queue.getFirst().item().position;
    if (key.readyAt != null) {
      ready.add(key.readyAt, key);
    }
  }

  /** The key with the earliest visit that a job could make now, given what is committed. */
  @Nullable OpenKey first(long through) {
    if (parkedAtBatch != staging.committedBatch()) {
      parkedAtBatch = staging.committedBatch();
      parked.forEach(this::review);
      parked.clear();
    }
    while (ready.size() > 0) {
      OpenKey key = ready.first();
      Position at = Objects.requireNonNull(key.readyAt);
      if (at.clock() > through) {
        return null;
      }
      if (isReady(key, through)) {
        return key;
      }
      ready.removeFirst();
      key.readyAt = null;
      parked.add(key);
    }
    return null;
  }

  /** Whether a job could make a key's first visit now. */
  private boolean isReady(OpenKey key, long through) {
    Position at = key.readyAt;
    // A cursor must find the drafts ahead of it in the index.
    return at != null
        && at.clock() <= through
        && keys.canBeDrafted(key)
        && (key.indexedIn <= staging.committedBatch() || key.indexedThrough.isBefore(at));
  }

  /** Takes a key's first visits before a position. They stay pending until they are released. */
  Taken take(OpenKey key, Position end, Quota quota, long through) {
    var queue = Objects.requireNonNull(key.queue);
    int count = 0;
    while (count < queue.size()
        && queue.get(count).item().position.isBefore(end)
        && !quota.isSpent()) {
      quota.spend(queue.get(count++).item().visit.weight());
    }
    var entries = queue;
    Position given = end;
    if (count == queue.size()) {
      key.queue = null;
    } else {
      given = Position.min(end, queue.get(count).item().position);
      entries = new ArrayList<>(queue.subList(0, count));
      queue.subList(0, count).clear();
    }
    Lease lease = keys.lend(key, through);
    review(key);
    return new Taken(lease, entries, given);
  }

  /** The end if nothing is pending. */
  Position lowMark() {
    return Position.min(pending.nth(0), far.first());
  }

  /** Whether some lie only in the store, so that any key may have one. */
  boolean hasFarVisits() {
    return !far.isEmpty();
  }

  /**
   * Brings far visits into memory if there is room, and returns where the rest begin.
   *
   * @param onEmptied hears of the keys that have no visit in memory any more, and no job
   */
  Position refill(Consumer<OpenKey> onEmptied) {
    for (OpenKey key : emptied) {
      if (!key.busy && key.queue == null) {
        onEmptied.accept(key);
        keys.closeIfIdle(key);
      }
    }
    emptied.clear();
    // Visits that jobs have taken may lie beyond the far ones, and must not keep those waiting.
    if (hasFarVisits() && (weight < mostHeld() / 4 || !pending.hasAnyBefore(far.first()))) {
      var page = Quota.ofBytes(Math.clamp(mostHeld() / 4, 1, Quota.PAGE_BYTES));
      for (Queued next : far.removeFirst(page, queued -> queued.visit.weight())) {
        hold(keys.open(next.key), next.position, next.visit, false);
      }
    }
    return far.first();
  }

  /** Moves the last visits that no job has to the store, all of a position together. */
  private void storeFarEnd() {
    long excess = weight - mostHeld();
    if (excess <= 0) {
      return;
    }
    Position lowMark = lowMark();
    var last = new ArrayList<Queued>();
    for (Queued queued : pending.descending()) {
      excess -= queued.visit.weight();
      boolean begun = !last.isEmpty() && last.getLast().position.equals(queued.position);
      if (!begun && (excess <= 0 || !lowMark.isBefore(queued.position))) {
        break;
      }
      last.add(queued);
    }
    last.forEach(this::store);
  }

  @SuppressWarnings("ReferenceEquality")
  private void store(Queued queued) {
    OpenKey key = keys.open(queued.key);
    if (key.queue == null || key.queue.getLast().item() != queued) {
      return; // A job has it.
    }
    release(key.queue.removeLast());
    addFar(key.name, queued.position, queued.visit, false);
    if (key.queue.isEmpty()) {
      key.queue = null;
      review(key);
      emptied.add(key);
    }
  }

  /** A bound with about this many visits before it, and at least one; or the end. */
  Position nth(int count) {
    Position bound = Position.min(pending.nth(count), far.first());
    return bound.equals(Position.END) || pending.hasAnyBefore(bound) ? bound : bound.successor();
  }

  boolean holds(Position position) {
    return !pending.at(position).isEmpty() || !far.at(position).isEmpty();
  }

  /** The latest offer among the visits to a position. */
  Visit.@Nullable Offer offer(Position position) {
    Visit.Offer latest = null;
    List<Queued> visits = pending.at(position);
    visits.addAll(far.at(position));
    for (Queued queued : visits) {
      latest = queued.visit.offer() == null ? latest : queued.visit.offer();
    }
    return latest;
  }

  /** Whether it has enough to keep the workers busy. */
  boolean isAmple() {
    return pending.size() >= ample || hasFarVisits();
  }

  /**
   * It is then worked off before anything more is put on it.
   *
   * @param paced running ahead is mostly wasted, so working it off would only fill it again
   */
  boolean isFull(boolean paced) {
    return weight >= (paced ? MOST_BYTES : budget());
  }

  private long budget() {
    return Math.clamp(memoryBudget.queuedVisits(), (long) ample * ORDINARY_VISIT_BYTES, MOST_BYTES);
  }

  /** Working a full queue off may itself add to it without bound. */
  long mostHeld() {
    return Math.min(2 * budget(), memoryBudget.mostQueuedVisits());
  }

  /** Call it before each seal. */
  void flush() {
    storeFarEnd();
    log.flush();
    used.flush();
  }
}
