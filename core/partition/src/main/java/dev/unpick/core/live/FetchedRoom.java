package dev.unpick.core.live;

import dev.unpick.model.Limits;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * Bounds the fetched rows that waiting actions hold. When they hold too much, the youngest gives
 * its rows up and asks for no more until there is room. So the oldest always gets all that it
 * needs.
 */
final class FetchedRoom {
  /** The oldest tenant may hold more, up to twice what one action may read. */
  private static final long BYTES = 16 << 20;

  private static final long PATROL_MICROS = 150_000;

  /** One that holds fetched rows. */
  abstract static class Tenant {
    /** Its place among the tenants, or 0 before it first held anything. */
    private long seniority;

    private long charged;

    /** What it held when it was last evicted, and will hold again. */
    private long wanted;

    private boolean evicted;
    private long activeAt;

    /** Drops every row, and says so to {@link FetchedRoom#holds}. */
    abstract void forget();

    /** It may send the fetches that it has held back. */
    abstract void readmitted();
  }

  private static final Comparator<Tenant> OLDEST_FIRST =
      Comparator.comparingLong(tenant -> tenant.seniority);

  private final TreeSet<Tenant> holders = new TreeSet<>(OLDEST_FIRST);
  private final TreeSet<Tenant> queue = new TreeSet<>(OLDEST_FIRST);
  private long heldBytes;
  private long lastSeniority;
  private long patrolledAt;

  /** Notes how much a tenant holds now. Holding nothing also gives up the room kept for it. */
  void holds(Tenant tenant, long bytes) {
    tenant.wanted = bytes == 0 && !tenant.evicted ? 0 : tenant.wanted;
    charge(tenant, tenant.evicted ? bytes : Math.max(bytes, tenant.wanted));
  }

  private void charge(Tenant tenant, long bytes) {
    if (tenant.charged == 0 && bytes > 0) {
      tenant.seniority = tenant.seniority == 0 ? ++lastSeniority : tenant.seniority;
      holders.add(tenant);
    } else if (tenant.charged > 0 && bytes == 0) {
      holders.remove(tenant);
    }
    heldBytes += bytes - tenant.charged;
    tenant.charged = bytes;
  }

  void answered(Tenant tenant, long now) {
    tenant.activeAt = now;
  }

  /** If not, the tenant is told when it may. */
  boolean mayFetch(Tenant tenant) {
    if (tenant.evicted) {
      queue.add(tenant);
    }
    return !tenant.evicted;
  }

  void leave(Tenant tenant) {
    if (tenant.evicted) {
      queue.remove(tenant);
    }
    tenant.forget();
  }

  /** Call it between actions, since it takes rows away. */
  void evict() {
    while (heldBytes > BYTES && holders.size() > 1) {
      Tenant youngest = holders.last();
      youngest.wanted = Math.max(youngest.wanted, youngest.charged);
      youngest.evicted = true;
      youngest.forget();
    }
  }

  void readmit(long now) {
    if (!queue.isEmpty() && Math.abs(now - patrolledAt) >= PATROL_MICROS) {
      patrolledAt = now;
      // Whoever waits for a partition that is down holds rows that are too old to use.
      for (Tenant holder : List.copyOf(holders)) {
        if (now - holder.activeAt >= Limits.LOOKUP_AGE_MICROS) {
          holder.forget();
        }
      }
      // Younger tenants make way for it, so that a stream of them cannot keep it out.
      readmit(queue.removeFirst(), now);
    }
    while (!queue.isEmpty() && heldBytes < BYTES / 2) {
      readmit(queue.removeFirst(), now);
    }
  }

  private void readmit(Tenant tenant, long now) {
    tenant.evicted = false;
    tenant.activeAt = now;
    charge(tenant, Math.max(tenant.charged, tenant.wanted));
    tenant.readmitted();
  }
}
