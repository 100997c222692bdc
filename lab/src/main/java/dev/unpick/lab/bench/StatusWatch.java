package dev.unpick.lab.bench;

import dev.unpick.client.RefusedException;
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
import java.util.concurrent.locks.LockSupport;

/**
 * Reads a repair's listings while it runs, as an operator would, and counts each status that falls
 * and each effect that was listed and later is not.
 */
final class StatusWatch implements AutoCloseable {
  private static final int PAGE = 200;
  private static final Duration PAUSE = Duration.ofMillis(100);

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

  /** Reads both listings in full, and reports. Call it when the repair is at rest. */
  void finish(Figures figures) throws InterruptedException {
    close();
    thread.join();
    figures.put("statuses_seen_meanwhile", observations);
    var missing = new HashSet<>(seen.keySet());
    Page.forEach(
        paging -> inspector.effects(repair, EffectFilter.PUBLISHED, paging),
        action -> missing.remove(observe(action)));
    Page.forEach(
        paging -> inspector.outside(repair, EffectFilter.PUBLISHED, paging),
        effect -> missing.remove(observe(effect)));
    figures.error("status_regressions", regressions + missing.size());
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
        inspector.effects(repair, filter, Paging.first(PAGE)).items().forEach(this::remember);
        inspector.outside(repair, filter, Paging.first(PAGE)).items().forEach(this::remember);
      } catch (RefusedException unavailable) {
        // Its leader is being replaced. The full reading at the end does not forgive this.
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  private void remember(AffectedAction action) {
    seen.put(observe(action), action.status());
  }

  private void remember(OutsideEffect effect) {
    seen.put(observe(effect), effect.status());
  }

  private String observe(AffectedAction action) {
    return observe(action.action().id().toString(), action.status());
  }

  private String observe(OutsideEffect effect) {
    return observe(effect.id(), effect.status());
  }

  private String observe(String id, Status status) {
    observations++;
    Status earlier = seen.get(id);
    if (earlier != null && earlier != status && earlier.rank() >= status.rank()) {
      regressions++;
    }
    return id;
  }
}
