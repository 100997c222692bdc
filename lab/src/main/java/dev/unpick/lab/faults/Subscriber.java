package dev.unpick.lab.faults;

import dev.unpick.client.RefusedException;
import dev.unpick.model.view.FeedPage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows one service's change feed as its manual says, and holds it to what that promises. */
final class Subscriber {
  private record Name(String table, String key) {}

  private final Function<@Nullable String, FeedPage> feed;
  private final List<Probes.Probe> probes;
  private final Logbook logbook;

  /** A hash of each row's fields. */
  private final Map<Name, Integer> copy = new HashMap<>();

  private final Map<Probes.Probe, Long> registers = new HashMap<>();
  private @Nullable String cursor;

  Subscriber(
      Function<@Nullable String, FeedPage> feed, List<Probes.Probe> probes, Logbook logbook) {
    this.feed = feed;
    this.probes = probes;
    this.logbook = logbook;
  }

  /** Reads for as long as changes are waiting. Returns whether it has caught up. */
  boolean follow() {
    return follow(_ -> {});
  }

  /**
   * Compares the copy with an export that begins once it has caught up. A row that the feed names
   * afterwards may have changed in between, and is not judged. Returns whether it caught up.
   */
  boolean audit(Consumer<Consumer<FeedPage.Row>> export) {
    if (!follow()) {
      return false;
    }
    var unmatched = new HashMap<>(copy);
    Set<Name> wrong = new HashSet<>();
    export.accept(
        row -> {
          var name = new Name(row.table(), row.key());
          if (!Objects.equals(unmatched.remove(name), hash(row))) {
            wrong.add(name);
          }
        });
    wrong.addAll(unmatched.keySet());
    if (!follow(wrong::remove)) {
      return false;
    }
    wrong.forEach(name -> complain("The copy of " + name + " differs from the export"));
    return true;
  }

  int rows() {
    return copy.size();
  }

  private boolean follow(Consumer<Name> changed) {
    try {
      FeedPage page;
      do {
        page = read();
        page.changes().forEach(row -> changed.accept(new Name(row.table(), row.key())));
      } while (page.more() && page.unavailable().isEmpty());
      return page.caughtUp();
    } catch (RefusedException _) {
      return false;
    }
  }

  private FeedPage read() {
    var least = new HashMap<Probes.Probe, Long>();
    probes.forEach(probe -> least.put(probe, probe.register().beginRead()));
    FeedPage page = feed.apply(cursor);
    if (page.reset() && !copy.isEmpty()) {
      complain("It lost the cursor " + cursor);
      copy.clear();
    }
    page.changes().forEach(this::store);
    cursor = page.cursor();
    least.forEach(
        (probe, certain) -> {
          long value = registers.getOrDefault(probe, 0L);
          if (page.caughtUp() && !probe.register().endRead(certain, value)) {
            complain("Caught up at %s in %s, after %s".formatted(value, probe.key(), certain));
          }
        });
    return page;
  }

  private void store(FeedPage.Row row) {
    copy.compute(new Name(row.table(), row.key()), (_, _) -> hash(row));
    for (Probes.Probe probe : probes) {
      if (probe.key().equals(row.key()) && probe.field().table().name().equals(row.table())) {
        long value = row.fields() == null ? 0 : row.fields().path(probe.field().name()).asLong();
        Long earlier = registers.put(probe, value);
        if (earlier != null && earlier > value) {
          complain("It went back from " + earlier + " to " + row);
        }
      }
    }
  }

  private static @Nullable Integer hash(FeedPage.Row row) {
    return row.fields() == null ? null : row.fields().toString().hashCode();
  }

  private void complain(String evidence) {
    logbook.violation(Violation.WRONG_FEED, evidence);
  }
}
