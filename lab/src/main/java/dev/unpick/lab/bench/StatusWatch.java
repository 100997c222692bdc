package dev.unpick.lab.bench;

import dev.unpick.client.RefusedException;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Reads a repair's listings while it runs, as an operator would, and counts each status that falls
 * and each effect that was listed and later is not.
 */
final class StatusWatch implements AutoCloseable {
  private static final int PAGE = 200;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private record Line(int partition, String id, Status status) {
    static Line of(AffectedAction item) {
      ActionId id = item.action().id();
      return new Line(id.partition(), id.toString(), item.status());
    }

    static Line of(OutsideEffect item) {
      return new Line(item.action().partition(), item.id(), item.status());
    }
  }

  /** The ids that have been seen in one of the two listings. */
  private record Sightings<T>(Function<T, Line> line, Map<Integer, Set<String>> byPartition) {}

  private final Sightings<AffectedAction> actions = new Sightings<>(Line::of, new HashMap<>());
  private final Sightings<OutsideEffect> effects = new Sightings<>(Line::of, new HashMap<>());
  private final Inspector inspector;
  private final long repair;
  private final List<String> services;
  private final Map<String, Status> seen = new HashMap<>();
  private final Thread thread;
  private volatile boolean stopping;
  private long regressions;
  private long observations;

  StatusWatch(Inspector inspector, long repair, Catalog catalog) {
    this.inspector = inspector;
    this.repair = repair;
    this.services = catalog.services().stream().map(Deployment::name).toList();
    this.thread = Thread.ofPlatform().name("status watch").daemon().start(this::watch);
  }

  /**
   * Looks for all that it has seen in the final listings, and reports. The repair must be at rest.
   */
  void finish(Figures figures) throws InterruptedException {
    close();
    thread.join();
    figures.put("statuses_seen_meanwhile", observations);
    long missing =
        countMissing(actions, paging -> inspector.effects(repair, EffectFilter.PUBLISHED, paging))
            + countMissing(
                effects, paging -> inspector.outside(repair, EffectFilter.PUBLISHED, paging));
    figures.error("status_regressions", regressions + missing);
  }

  @Override
  public void close() {
    stopping = true;
  }

  /** The oldest of each service are published first, so they are the ones seen most often. */
  private void watch() {
    for (int turn = 0; !stopping; turn++) {
      var filter = new EffectFilter(services.get(turn % services.size()), null, null, false, false);
      try {
        remember(actions, inspector.effects(repair, filter, Paging.first(PAGE)));
        remember(effects, inspector.outside(repair, filter, Paging.first(PAGE)));
      } catch (RefusedException unavailable) {
        // Its leader is being replaced. The reading at the end does not forgive this.
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  /**
   * A partition's listing is read only until all that was seen of it has turned up, since millions
   * of other lines would take minutes and could show nothing.
   */
  private <T> long countMissing(Sightings<T> kind, Function<Paging, Page<T>> listing) {
    return kind.byPartition.keySet().parallelStream()
        .mapToLong(partition -> countMissing(kind, partition, listing))
        .sum();
  }

  private <T> long countMissing(
      Sightings<T> kind, int partition, Function<Paging, Page<T>> listing) {
    var missing = new HashSet<>(kind.byPartition.getOrDefault(partition, Set.of()));
    // This is the cursor at which a listing enters that partition.
    String cursor = partition + "~";
    while (cursor != null && !missing.isEmpty()) {
      Page<T> page = listing.apply(new Paging(cursor, Paging.MAX_LIMIT));
      page.items().stream().map(kind.line).map(this::observe).forEach(missing::remove);
      cursor = page.next();
    }
    return missing.size();
  }

  private <T> void remember(Sightings<T> kind, Page<T> page) {
    for (T item : page.items()) {
      Line line = kind.line.apply(item);
      seen.put(observe(line), line.status);
      kind.byPartition.computeIfAbsent(line.partition, _ -> new HashSet<>()).add(line.id);
    }
  }

  private synchronized String observe(Line line) {
    observations++;
    Status earlier = seen.get(line.id);
    if (earlier != null && earlier != line.status && earlier.rank() >= line.status.rank()) {
      regressions++;
    }
    return line.id;
  }
}
