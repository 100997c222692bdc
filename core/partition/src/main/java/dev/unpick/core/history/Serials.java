package dev.unpick.core.history;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sequences. Each partition of a service issues every n-th number, and never takes one back. It
 * issues only those that its {@link SerialReserve} has.
 *
 * <p>Once a repair has needed a number of a sequence, its jobs {@linkplain #drawOnWorker draw} the
 * next ones themselves. All else is for the partition's thread, which stores what they have drawn
 * before it issues a later number.
 */
public final class Serials {

  /** No partition issues the numbers of one sequence faster than this for long. */
  private static final long MICROS_PER_NUMBER = 10;

  /** Release 0.2.0 and earlier store no clock. */
  private static final long UNDATED = 0;

  private static final Codec<Granted> GRANTED =
      new Codec<>(
          (out, granted) -> out.number(granted.number).number(granted.clock),
          in -> new Granted(in.number(), in.hasMore() ? in.number() : UNDATED));

  private final Clock clock;
  private final SerialReserve reserve;
  private final StateTable<String, Long> issued;
  private final StateTable<Claim, Granted> replayed;

  /** How many numbers every sequence has left out, since lost histories may have issued them. */
  private final Register<Long> lost;

  /** Each sequence counts as having issued at least so many, besides those. */
  private final Register<Long> least;

  private final int shard;
  private final int shards;
  private final Staging staging;

  /** How many numbers have been issued of each sequence that jobs may draw from. */
  private final Map<String, Long> shared = new HashMap<>();

  /** What {@link #lost} has been since those were shared. Jobs must read no table. */
  private long sharedLost;

  /** The claims that the store may lack. */
  private final Map<Claim, Granted> recent = new HashMap<>();

  private final List<Claim> unstored = new ArrayList<>();
  private final ArrayDeque<Staged> uncommitted = new ArrayDeque<>();

  /** A live run relies on the numbers that it has been shown. */
  private boolean peeked;

  private record Staged(Claim claim, Granted granted, long batch) {}

  private record Claim(long action, String sequence, String name) {
    byte[] key() {
      return new Encoder().fixed(action).text(sequence).text(name).toBytes();
    }

    static Claim of(byte[] tagged) {
      var in = new Decoder(Arrays.copyOfRange(tagged, 1, tagged.length));
      return new Claim(in.fixed(), in.text(), in.text());
    }
  }

  /** The clock is at or after every position that the claim's action has had. */
  private record Granted(long number, long clock) {}

  public Serials(Staging staging, Deployment service, int partition, Clock clock) {
    this.clock = clock;
    this.staging = staging;
    issued = staging.table(Spaces.SERIALS, Tables.Serials.ISSUED, Serials::key, Codec.NUMBER);
    replayed = staging.table(Spaces.SERIALS, Tables.Serials.CLAIMS, Claim::key, GRANTED);
    reserve =
        new SerialReserve(
            staging,
            staging.table(Spaces.SERIALS, Tables.Serials.CEILINGS, Serials::key, Codec.NUMBER));
    lost = staging.register(Spaces.SERIALS, Tables.Serials.LOST, Codec.NUMBER, 0L);
    least = staging.register(Spaces.SERIALS, Tables.Serials.LEAST, Codec.NUMBER, 0L);
    shard = partition - service.firstPartition();
    shards = service.partitions();
  }

  /**
   * The number that would be issued after skipping some. A live run that is dropped leaves no gap.
   * No job draws a number until {@link #endPeeking}.
   */
  public synchronized long peek(String sequence, long skipped) {
    storeDrawn();
    peeked = true;
    return numberAfter(lost.get() + count(sequence) + skipped);
  }

  public synchronized void endPeeking() {
    peeked = false;
  }

  private long numberAfter(long count) {
    return count * shards + shard + 1;
  }

  /** Leaves out every number that may have been issued in a time of which there is no record. */
  public synchronized void skipLost(long micros) {
    stopSharing();
    reserve.abandon();
    lost.set(lost.get() + micros / MICROS_PER_NUMBER);
  }

  /**
   * Goes past every number that any history can have issued in a cluster of this age. Earlier
   * restores may have begun histories of which this one knows nothing.
   */
  public synchronized void skipAllHistories(long ageMicros) {
    stopSharing();
    reserve.abandon();
    least.set(Math.max(least.get(), ageMicros / MICROS_PER_NUMBER - lost.get()));
  }

  /**
   * Whether the numbers that a live run was shown may be issued. If not, as many are set aside, and
   * can be had once the open batch has committed.
   *
   * @param hasWaited for that already. A name that is new again may be another in every run, as one
   *     with an id in it is, so numbers are then set aside in all sequences that have yet to begin
   */
  public boolean mayIssue(List<Run.Serial> shown, boolean hasWaited) {
    boolean may = true;
    if (!shown.isEmpty()) {
      var needs = new HashMap<String, Long>();
      shown.forEach(serial -> needs.merge(serial.sequence(), 1L, Long::sum));
      for (Map.Entry<String, Long> need : needs.entrySet()) {
        may &= mayIssue(need.getKey(), need.getValue(), hasWaited);
      }
    }
    return may;
  }

  private synchronized boolean mayIssue(String sequence, long numbers, boolean hasWaited) {
    long count = count(sequence);
    if (count + numbers <= reserve.limit(sequence)) {
      return true;
    }
    boolean isNew = issued.get(sequence) == null;
    issued.put(sequence, count);
    if (isNew && reserve.takeFromAny(sequence, count + numbers)) {
      return true;
    }
    if (isNew && hasWaited) {
      // From now on the ceiling is this leader's own, and no longer says where new sequences begin.
      issued.put(SerialReserve.ANY, count);
      reserve.raiseAny(count + numbers);
    }
    reserve.raise(sequence, count, numbers);
    return false;
  }

  public synchronized void tick(long now) {
    storeDrawn();
    reserve.tick(now);
  }

  public synchronized long issue(String sequence) {
    long number = peek(sequence, 0);
    countIssued(sequence);
    shared.computeIfPresent(sequence, (_, count) -> count + 1);
    return number;
  }

  private void countIssued(String sequence) {
    long count = count(sequence) + 1;
    issued.put(sequence, count);
    reserve.used(sequence, count);
  }

  /** The number that an action took under a name in any replay, or null if it has none. */
  public @Nullable Long known(Action action, String sequence, String name) {
    storeDrawn();
    Granted granted = replayed.get(new Claim(action.random(""), sequence, name));
    return granted == null ? null : granted.number;
  }

  /**
   * The known number, or else a new one, or null if the open batch has to commit first. It is only
   * for a repair that is being applied.
   */
  public synchronized @Nullable Long forReplay(Action action, String sequence, String name) {
    storeDrawn();
    var claim = new Claim(action.random(""), sequence, name);
    Granted granted = replayed.get(claim);
    long at = action.position().clock();
    if (granted == null && !mayIssue(sequence, 1, false)) {
      reserve.raiseForReplay(sequence, count(sequence));
      return null;
    }
    if (granted == null || (granted.clock != UNDATED && granted.clock < at)) {
      granted = new Granted(granted == null ? issue(sequence) : granted.number, at);
      stage(claim, granted);
    }
    shared.put(sequence, count(sequence));
    sharedLost = lost.get();
    peeked = false;
    return granted.number;
  }

  /** The same for a job's thread, or null if only the partition's can tell. */
  public @Nullable Long drawOnWorker(
      Action action, String sequence, String name, StoreReader store) {
    var claim = new Claim(action.random(""), sequence, name);
    long at = action.position().clock();
    // A claim leaves memory only once the store has it, and its action's key is with this job.
    Granted granted = recent(claim);
    if (granted == null) {
      byte[] stored = store.get(Spaces.SERIALS, Staging.tagged(Tables.Serials.CLAIMS, claim.key()));
      granted = stored == null ? draw(claim, at) : GRANTED.decode(stored);
    }
    return granted == null || granted.clock < at ? null : granted.number;
  }

  private synchronized @Nullable Granted recent(Claim claim) {
    return recent.get(claim);
  }

  private synchronized @Nullable Granted draw(Claim claim, long at) {
    Long count = shared.get(claim.sequence);
    if (count == null || peeked || count >= reserve.limit(claim.sequence)) {
      return null;
    }
    shared.put(claim.sequence, count + 1);
    var granted = new Granted(numberAfter(sharedLost + count), at);
    recent.put(claim, granted);
    unstored.add(claim);
    return granted;
  }

  /** Call it before a job's drafts are stored. */
  public synchronized void storeDrawn() {
    for (Claim claim : unstored) {
      Granted granted = Objects.requireNonNull(recent.get(claim));
      countIssued(claim.sequence);
      stage(claim, granted);
    }
    unstored.clear();
    reserve.noteCommitted();
    while (!uncommitted.isEmpty() && uncommitted.getFirst().batch <= staging.committedBatch()) {
      Staged committed = uncommitted.removeFirst();
      recent.remove(committed.claim, committed.granted);
    }
  }

  private void stage(Claim claim, Granted granted) {
    replayed.put(claim, granted);
    recent.put(claim, granted);
    uncommitted.add(new Staged(claim, granted, staging.openBatch()));
  }

  /** An attempt has closed, so its jobs that are still under way must draw nothing. */
  public synchronized void stopSharing() {
    storeDrawn();
    shared.clear();
  }

  /** The numbers that a plan would take. None is issued, and all go with the plan's space. */
  public final class Preview {
    private final StateTable<String, Long> drawn;
    private final StateTable<Claim, Long> shown;

    public Preview(Staging staging, int space) {
      drawn = staging.table(space, Tables.Epoch.SERIALS_DRAWN, Serials::key, Codec.NUMBER);
      shown = staging.table(space, Tables.Epoch.SERIALS_SHOWN, Claim::key, Codec.NUMBER);
    }

    public long number(Action action, String sequence, String name) {
      var claim = new Claim(action.random(""), sequence, name);
      Long number = shown.get(claim);
      if (number == null) {
        long earlier = Objects.requireNonNullElse(drawn.get(sequence), 0L);
        number = peek(sequence, earlier);
        drawn.put(sequence, earlier + 1);
        shown.put(claim, number);
      }
      return number;
    }
  }

  /**
   * Passes some claims, and drops those of expired actions. Returns where to go on from, or null at
   * the end. The first call is from an empty key.
   */
  byte @Nullable [] sweep(byte[] from, int limit, long expiredBefore) {
    return replayed.visitPage(
        from.length == 0 ? new byte[] {Tables.Serials.CLAIMS} : from,
        new byte[] {Tables.Serials.CLAIMS + 1},
        limit,
        found -> {
          Granted granted = found.value();
          if (granted.clock == UNDATED) {
            replayed.put(Claim.of(found.key()), new Granted(granted.number, clock.read()));
          } else if (granted.clock < expiredBefore) {
            replayed.put(Claim.of(found.key()), null);
          }
        });
  }

  private static byte[] key(String sequence) {
    return new Encoder().text(sequence).toBytes();
  }

  private long count(String sequence) {
    Long stored = issued.get(sequence);
    long own = stored == null ? countOfNew() : stored;
    return Math.max(Math.max(least.get(), reserve.inherited(sequence)), own);
  }

  /** An earlier leader may have begun any sequence that has no count here. */
  private long countOfNew() {
    long stored = Objects.requireNonNullElse(issued.get(SerialReserve.ANY), 0L);
    return Math.max(stored, reserve.inherited(SerialReserve.ANY));
  }
}
