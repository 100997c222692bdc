package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The serial numbers that only this leader can issue. It may have been replaced without knowing,
 * and a resume can commit what it does then. So it issues only up to a committed ceiling, from
 * which every later leader goes on.
 *
 * <p>A busy sequence's ceiling is kept ahead by what it has lately used. A quiet one's is exact, so
 * that a failover leaves no gap in it. All values are counts of numbers.
 */
final class SerialReserve {
  private static final long PERIOD_MICROS = 1_000_000;

  private static final int REPLAY_LEAD = 8;

  /** Its ceiling holds for every sequence that has yet to begin. */
  static final String ANY = "\0any";

  private final Staging staging;
  private final StateTable<String, Long> ceilings;
  private final Map<String, Lease> leases = new HashMap<>();
  private final ArrayDeque<Raise> uncommitted = new ArrayDeque<>();
  private long periodBegan;

  private static final class Lease {
    long ceiling;
    long committed;
    boolean idle;

    /** Since the last period began, and in this one. */
    long usedLately;

    long usedNow;
  }

  private record Raise(Lease lease, long ceiling, long batch) {}

  SerialReserve(Staging staging, StateTable<String, Long> ceilings) {
    this.staging = staging;
    this.ceilings = ceilings;
  }

  /** Up to where an earlier leader may have issued numbers. It is 0 once this one has any. */
  long inherited(String sequence) {
    return leases.containsKey(sequence)
        ? 0
        : Objects.requireNonNullElse(ceilings.get(sequence), 0L);
  }

  /** Up to where this leader may issue. It reads no table. */
  long limit(String sequence) {
    Lease lease = leases.get(sequence);
    return lease == null ? 0 : lease.committed;
  }

  /** Sets more aside, above a count and all earlier requests. The open batch has to commit. */
  void raise(String sequence, long count, long more) {
    Lease lease = leases.computeIfAbsent(sequence, _ -> new Lease());
    lease.ceiling = Math.max(lease.ceiling, count) + more;
    ceilings.put(sequence, lease.ceiling);
    uncommitted.add(new Raise(lease, lease.ceiling, staging.openBatch()));
  }

  /** A replay has to wait. It can draw far more in one commit than live actions do. */
  void raiseForReplay(String sequence, long count) {
    Lease lease = Objects.requireNonNull(leases.get(sequence));
    long lacking = count + REPLAY_LEAD * lease.usedLately - lease.ceiling;
    if (lacking > 0) {
      raise(sequence, count, lacking);
    }
  }

  /** Sets numbers aside up to a count in {@linkplain #ANY any sequence}. */
  void raiseAny(long ceiling) {
    Lease any = leases.get(ANY);
    if (any == null || any.ceiling < ceiling) {
      raise(ANY, 0, ceiling - (any == null ? 0 : any.ceiling));
    }
  }

  /** Gives a new sequence what is set aside for any, if that reaches a count. */
  boolean takeFromAny(String sequence, long count) {
    Lease any = leases.get(ANY);
    if (any == null || any.committed < count) {
      return false;
    }
    any.idle = false;
    Lease lease = leases.computeIfAbsent(sequence, _ -> new Lease());
    lease.committed = any.committed;
    lease.ceiling = Math.max(lease.ceiling, any.committed);
    ceilings.put(sequence, lease.ceiling);
    return true;
  }

  /** A number has been issued, which makes this count. */
  void used(String sequence, long count) {
    Lease lease = Objects.requireNonNull(leases.get(sequence));
    lease.idle = false;
    lease.usedNow++;
    lease.usedLately++;
    long left = lease.ceiling - count;
    if (left < lease.usedLately / 2) {
      raise(sequence, count, lease.usedLately - left);
    }
  }

  void noteCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().batch <= staging.committedBatch()) {
      Raise raise = uncommitted.remove();
      raise.lease.committed = Math.max(raise.lease.committed, raise.ceiling);
      raise.lease.idle = false;
    }
  }

  /** Gives back what has lain unused for a whole period. Every issued number must be stored. */
  void tick(long now) {
    if (Math.abs(now - periodBegan) < PERIOD_MICROS) {
      return;
    }
    periodBegan = now;
    for (var entries = leases.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      Lease lease = entry.getValue();
      if (lease.idle && lease.committed == lease.ceiling) {
        ceilings.put(entry.getKey(), null);
        entries.remove();
      }
      lease.idle = true;
      lease.usedLately = lease.usedNow;
      lease.usedNow = 0;
    }
  }

  /** From now on its own ceilings count as an earlier leader's. */
  void abandon() {
    leases.clear();
  }
}
