package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Figures;
import dev.unpick.model.Deployment;
import dev.unpick.model.view.FeedPage;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A {@link Subscriber} for each service. */
final class Subscribers {
  private static final Duration PAUSE_PER_SERVICE = Duration.ofMillis(30);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Inspector inspector;
  private final Logbook logbook;
  private final Map<Deployment, Subscriber> all = new LinkedHashMap<>();

  Subscribers(Inspector inspector, List<Deployment> services, Probes probes, Logbook logbook) {
    this.inspector = inspector;
    this.logbook = logbook;
    for (Deployment service : services) {
      String name = service.name();
      all.put(
          service,
          new Subscriber(cursor -> inspector.feed(name, cursor), probes.in(name), logbook));
    }
  }

  void start(Loops loops) {
    Duration pause = PAUSE_PER_SERVICE.multipliedBy(all.size());
    all.values().forEach(subscriber -> loops.start(pause, subscriber::follow));
  }

  /** Call it when the loops have ended. */
  void finish(Figures figures) {
    all.forEach(
        (service, subscriber) -> {
          if (!Loops.await(() -> subscriber.audit(sink -> export(service, sink)), PATIENCE)) {
            logbook.violation(Violation.HANGS, "The feed of " + service.name() + " stays behind");
          }
        });
    figures.put("feed_rows", all.values().stream().mapToLong(Subscriber::rows).sum());
  }

  private void export(Deployment service, Consumer<FeedPage.Row> sink) {
    for (Table table : service.service().tables()) {
      Page.forEach(
          paging -> inspector.exportRows(service.name(), table.name(), paging),
          row -> sink.accept(new FeedPage.Row(table.name(), row.key(), row.fields())));
    }
  }
}
