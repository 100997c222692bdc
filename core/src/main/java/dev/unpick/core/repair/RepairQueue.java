package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The visits that are still to be made, by key. They are held in memory, and logged. */
final class RepairQueue {
  private static final Codec<Queued> CODEC =
      new Codec<>(
          (out, q) -> Visit.CODEC.writer().accept(out.text(q.key).position(q.position), q.visit),
          in -> new Queued(in.text(), in.position(), Visit.CODEC.reader().apply(in)));

  /** Past this weight, the queue is worked off before anything more is put on it. */
  private static final long FULL_BYTES = 48 << 20;

  private static final int AMPLE_PER_SLICE_STEP = 64;

  private final Staging staging;
  private final OpenKeys keys;
  private final PendingLog<Queued> log;
  private final int ample;

  /** Every position with a visit, those that jobs have taken included. */
  private final TreeMap<Position, Pending> pending = new TreeMap<>();

  private final TreeSet<OpenKey> ready = new TreeSet<>(OpenKey.by(key -> key.readyAt));

  /** Those whose jobs would not yet find what they need in the store. */
  private final List<OpenKey> parked = new ArrayList<>();

  private long parkedAtBatch;
  private long weight;

  record Queued(String key, Position position, Visit visit) {}

  private static final class Pending {
    int visits;
    Visit.@Nullable Offer offer;
  }

  /**
   * The first visits of a key, for a job.
   *
   * @param end where the visits begin that it has not been given
   */
  record Taken(
      OpenKeys.Lease lease,
      List<PendingLog.Entry<Queued>> entries,
      TreeMap<Position, Visit> visits,
      Position end) {}

  RepairQueue(Staging staging, int space, OpenKeys keys, Settings settings) {
    this.staging = staging;
    this.keys = keys;
    ample = AMPLE_PER_SLICE_STEP * settings.sliceSteps();
    log = log(staging, space);
    var recovered = new ArrayList<PendingLog.Entry<Queued>>();
    log.recover(recovered::add);
    for (PendingLog.Entry<Queued> entry : recovered) {
      OpenKey key = keys.open(entry.item().key);
      if (key.queue != null && key.queue.containsKey(entry.item().position)) {
        log.release(entry);
        add(key, entry.item().position, entry.item().visit, false);
      } else {
        file(key, entry);
      }
    }
  }

  void add(String key, Position position, Visit visit) {
    add(keys.open(key), position, visit, false);
  }

  /** A visit that a job hands back is older than any that has been queued meanwhile. */
  void add(OpenKey key, Position position, Visit visit, boolean older) {
    var queued = key.queue == null ? null : key.queue.get(position);
    Visit other = queued == null ? null : queued.item().visit;
    Visit merged = other == null ? visit : older ? visit.plus(other) : other.plus(visit);
    // A loaded action saves a read only if the visit is made soon.
    file(key, log.add(new Queued(key.name, position, isAmple(2) ? merged.unloaded() : merged)));
    if (queued != null) {
      release(queued);
    }
  }

  private void file(OpenKey key, PendingLog.Entry<Queued> entry) {
    Queued queued = entry.item();
    if (key.queue == null) {
      key.queue = new TreeMap<>();
    }
    key.queue.put(queued.position, entry);
    Pending here = pending.computeIfAbsent(queued.position, _ -> new Pending());
    here.visits++;
    here.offer = queued.visit.offer() == null ? here.offer : queued.visit.offer();
    weight += queued.visit.weight();
    if (key.readyAt == null || queued.position.isBefore(key.readyAt)) {
      review(key);
    }
  }

  void release(PendingLog.Entry<Queued> entry) {
    log.release(entry);
    weight -= entry.item().visit.weight();
    pending.computeIfPresent(entry.item().position, (_, here) -> --here.visits == 0 ? null : here);
  }

  /** Call it whenever a key goes to a job or comes back. */
  void review(OpenKey key) {
    if (key.readyAt != null) {
      ready.remove(key);
    }
    key.readyAt =
        key.queue == null || key.busy || key.progress.switching() ? null : key.queue.firstKey();
    if (key.readyAt != null) {
      ready.add(key);
    }
  }

  /** The key with the earliest visit that a job could make now, given what is committed. */
  @Nullable OpenKey first(long through) {
    if (parkedAtBatch != staging.committedBatch()) {
      parkedAtBatch = staging.committedBatch();
      parked.forEach(this::review);
      parked.clear();
    }
    while (!ready.isEmpty()) {
      OpenKey key = ready.first();
      Position at = Objects.requireNonNull(key.readyAt);
      if (at.clock() > through) {
        return null;
      }
      // A cursor must find the drafts ahead of it in the index.
      if (keys.isSettled(key)
          && (key.indexedIn <= staging.committedBatch() || key.indexedThrough.isBefore(at))) {
        return key;
      }
      ready.remove(key);
      key.readyAt = null;
      parked.add(key);
    }
    return null;
  }

  /** Takes a key's first visits before a position. They stay pending until they are released. */
  Taken take(OpenKey key, Position end, Quota quota, long through) {
    var queue = Objects.requireNonNull(key.queue);
    var entries = new ArrayList<PendingLog.Entry<Queued>>();
    var visits = new TreeMap<Position, Visit>();
    while (!queue.isEmpty() && queue.firstKey().isBefore(end) && !quota.isSpent()) {
      entries.add(queue.pollFirstEntry().getValue());
      Queued queued = entries.getLast().item();
      visits.put(queued.position, queued.visit);
      quota.spend(queued.visit.weight());
    }
    key.queue = queue.isEmpty() ? null : queue;
    OpenKeys.Lease lease = keys.lend(key, through);
    review(key);
    return new Taken(
        lease, entries, visits, queue.isEmpty() ? end : Position.min(end, queue.firstKey()));
  }

  /** The end if nothing is pending. */
  Position lowMark() {
    return pending.isEmpty() ? Position.END : pending.firstKey();
  }

  /** The position with this many before it, or the end. */
  Position nth(int count) {
    return pending.size() <= count
        ? Position.END
        : pending.keySet().stream().skip(count).findFirst().orElseThrow();
  }

  boolean holds(Position position) {
    return pending.containsKey(position);
  }

  /** The latest offer among the visits to a position. */
  Visit.@Nullable Offer offer(Position position) {
    Pending here = pending.get(position);
    return here == null ? null : here.offer;
  }

  /** Whether it has a multiple of what keeps the workers busy. */
  boolean isAmple(int times) {
    return pending.size() >= times * ample;
  }

  boolean isFull() {
    return weight >= FULL_BYTES;
  }

  static PendingLog<Queued> log(Staging staging, int space) {
    return new PendingLog<>(staging, space, 'Q', CODEC);
  }

  /** Call it before each seal. */
  void flush() {
    log.flush();
  }
}
