package dev.unpick.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * A thread that fails, and so halts its node, once the heap has been full. Any thread may then have
 * met an {@link OutOfMemoryError} at any point, and futures, timers and libraries swallow those.
 * One allocation that is too large for a heap with room is left to the thread that asked for it,
 * since a handler must not be able to stop a node. See journal/full-heap.md.
 *
 * <p>It allocates nothing while it looks.
 */
final class HeapWatch implements Runnable {
  private static final long LOOK_NANOS = Duration.ofMillis(500).toNanos();

  /** Of the old generation, after a collection. */
  private static final double CROWDED_SHARE = 0.9;

  private final OutOfMemoryError full =
      new OutOfMemoryError("The heap was full. Give this node more memory");
  private final GarbageCollectorMXBean[] collectors =
      ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);
  private final GarbageCollectorMXBean[] fullCollectors =
      Arrays.stream(collectors)
          .filter(each -> each.getName().contains("Old") || each.getName().contains("MarkSweep"))
          .toArray(GarbageCollectorMXBean[]::new);
  private final MemoryPoolMXBean[] oldGenerations =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toArray(MemoryPoolMXBean[]::new);

  /** The JVM clears every soft reference before it throws. */
  private SoftReference<Object> canary = new SoftReference<>(new Object());

  private final Thrashing thrashing = new Thrashing(nowMillis(), collectingMillis());
  private long crowdedCollections;
  private boolean wasCleared;
  private boolean wasCrowded;
  private long fullAtLastLook;
  private long fullTwoLooksAgo;
  private final RoomyCollections roomy = new RoomyCollections(fullCollections());

  private HeapWatch() {
    for (MemoryPoolMXBean pool : oldGenerations) {
      pool.setCollectionUsageThreshold((long) (pool.getUsage().getMax() * CROWDED_SHARE));
    }
    for (GarbageCollectorMXBean collector : fullCollectors) {
      ((NotificationEmitter) collector)
          .addNotificationListener((news, _) -> countIfRoomy(news), null, null);
    }
  }

  private void countIfRoomy(Notification news) {
    var collection =
        GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData()).getGcInfo();
    var after = collection.getMemoryUsageAfterGc();
    for (MemoryPoolMXBean pool : oldGenerations) {
      MemoryUsage usage = after.get(pool.getName());
      if (usage == null || usage.getUsed() >= pool.getCollectionUsageThreshold()) {
        return;
      }
    }
    roomy.add(collection.getId());
  }

  static void start() {
    Thread.ofPlatform().name("heap-watch").daemon().start(new HeapWatch());
  }

  @Override
  public void run() {
    while (true) {
      LockSupport.parkNanos(LOOK_NANOS);
      look();
    }
  }

  private void look() {
    boolean cleared = canary.get() == null;
    boolean crowded = hasBeenCrowded();
    // The count of crowded collections can stand still for a look, while its thread is starved.
    boolean thrashes = thrashing.observe(nowMillis(), collectingMillis(), crowded || isCrowded());
    // The JVM tells of the two at slightly different times.
    long fullCollections = fullCollections();
    boolean recovered = fullCollections - fullTwoLooksAgo <= 1 && !isCrowded();
    fullTwoLooksAgo = fullAtLastLook;
    fullAtLastLook = fullCollections;
    if (((cleared || wasCleared)
            && (crowded || wasCrowded)
            && !recovered
            && !roomy.awaitAll(fullCollections, LOOK_NANOS))
        || thrashes) {
      throw full;
    }
    wasCleared = cleared;
    wasCrowded = crowded;
    if (cleared) {
      canary = new SoftReference<>(new Object());
    }
  }

  /**
   * When G1 falls behind, garbage fills the heap, and one full collection clears the canary and
   * makes room. The JVM throws only after one that has made none.
   */
  private long fullCollections() {
    long count = 0;
    for (GarbageCollectorMXBean collector : fullCollectors) {
      count += collector.getCollectionCount();
    }
    return count;
  }

  private boolean isCrowded() {
    for (MemoryPoolMXBean pool : oldGenerations) {
      if (pool.isCollectionUsageThresholdExceeded()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasBeenCrowded() {
    long before = crowdedCollections;
    crowdedCollections = 0;
    for (MemoryPoolMXBean pool : oldGenerations) {
      crowdedCollections += pool.getCollectionUsageThresholdCount();
    }
    return crowdedCollections > before;
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  private long collectingMillis() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return millis;
  }
}
