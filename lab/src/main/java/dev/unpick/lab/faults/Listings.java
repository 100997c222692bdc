package dev.unpick.lab.faults;

import dev.unpick.client.RefusedException;
import dev.unpick.lab.bench.Figures;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Keeps reading the listings of every repair, and holds them to what they have shown before. */
final class Listings {
  private static final int PAGE = 300;
  private static final int MOST_PAGES = 4;

  private record Listing(long repair, String service, boolean outside) {}

  private record Line(String id, Status status) {}

  private final Inspector inspector;
  private final Logbook logbook;
  private final List<String> services;
  private final RandomGenerator random;
  private final Map<Listing, Map<String, Status>> seen = new HashMap<>();
  private long observations;

  Listings(Inspector inspector, List<String> services, Logbook logbook, RandomGenerator random) {
    this.inspector = inspector;
    this.logbook = logbook;
    this.services = services;
    this.random = random;
  }

  /** Reads the start of one listing: of a repair that still moves, or of one that was read. */
  void poll(List<Long> moving) {
    try {
      if (!moving.isEmpty() && random.nextInt(4) > 0) {
        long repair = Loops.pick(moving, random);
        read(new Listing(repair, Loops.pick(services, random), random.nextBoolean()));
      } else if (!seen.isEmpty()) {
        read(Loops.pick(List.copyOf(seen.keySet()), random));
      }
    } catch (RefusedException refusal) {
      logbook.note("A listing was refused: " + refusal.refusal());
    }
  }

  /** Looks once more for all that was ever shown. Call it when the polling has ended. */
  void finish(Figures figures) {
    List.copyOf(seen.keySet()).forEach(this::read);
    figures.put("statuses_seen_meanwhile", observations);
  }

  /** Reads some pages, and then on for as long as a line that was shown before is missing. */
  private void read(Listing listing) {
    Map<String, Status> statuses = seen.computeIfAbsent(listing, _ -> new HashMap<>());
    var missing = new HashSet<>(statuses.keySet());
    String cursor = null;
    int pages = 0;
    do {
      Page<Line> page = page(listing, new Paging(cursor, PAGE));
      for (Line line : page.items()) {
        observations++;
        missing.remove(line.id());
        Status earlier = statuses.put(line.id(), line.status());
        if (earlier != null && earlier != line.status() && earlier.rank() >= line.status().rank()) {
          logbook.violation(
              Violation.STATUS_REGRESSIONS, line + " was " + earlier + " in " + listing);
        }
      }
      cursor = page.next();
    } while (cursor != null && (++pages < MOST_PAGES || !missing.isEmpty()));
    for (String id : missing) {
      Status last = statuses.remove(id);
      logbook.violation(Violation.STATUS_REGRESSIONS, id + ", " + last + ", has left " + listing);
    }
  }

  private Page<Line> page(Listing listing, Paging paging) {
    var filter = new EffectFilter(listing.service(), null, null, false, false);
    return listing.outside()
        ? lines(
            inspector.outside(listing.repair(), filter, paging),
            effect -> new Line(effect.id(), effect.status()))
        : lines(
            inspector.effects(listing.repair(), filter, paging),
            action -> new Line(action.action().id().toString(), action.status()));
  }

  private static <T> Page<Line> lines(Page<T> page, Function<T, Line> line) {
    return new Page<>(page.items().stream().map(line).toList(), page.next());
  }
}
