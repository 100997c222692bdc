package dev.unpick.core.query;

import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Labels;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Who sent requests to this partition, and when. Counts go by the clock, from the index alone. */
final class Senders {
  /** How far past a range's end to look, since a replay-only call has another partition's time. */
  private static final long DRIFT_MICROS = Duration.ofMinutes(1).toNanos() / 1000;

  private static final int POSTINGS_PER_QUERY = 4096;
  private static final int SAMPLE_POINTS = 32;
  private static final int SAMPLE_RUN = 8;
  private static final int SKIP_BITS = 16;
  private static final int MOST_PRINCIPALS = 100;

  private final Parts parts;
  private final Store store;
  private final long horizon;

  Senders(Evidence evidence) {
    parts = evidence.parts;
    store = parts.staging().store();
    horizon = evidence.horizon();
  }

  /** The clock value after which a range's actions begin, of those that have not expired. */
  private long before(TimeRange range) {
    return Math.max(range.sinceMicros(), horizon) - 1;
  }

  /** Whether no action from here on is in the range. Positions can be any way ahead of times. */
  static boolean isPast(Parts parts, Position position, TimeRange range) {
    if (position.clock() - DRIFT_MICROS < range.untilMicros()
        || !position.equals(parts.history().positionAt(position.clock()))) {
      return false;
    }
    Revised found = parts.history().get(position);
    long time = found == null ? 0 : found.action().wallMicros();
    return time - DRIFT_MICROS >= range.untilMicros() && parts.timestamps().onlyRisesFrom(time);
  }

  static boolean isBy(Action action, String principal) {
    return action.origin() instanceof Origin.Request request && request.isBy(principal);
  }

  Query.Span span(String principal, TimeRange range) {
    long term = Terms.principal(principal);
    long first = store.next(term, Terms.PRESENT, before(range));
    if (first == Store.NONE || first >= range.untilMicros()) {
      return new Query.Span(null);
    }
    long last = store.previous(term, Terms.PRESENT, range.untilMicros());
    return new Query.Span(new TimeRange(first, last + 1));
  }

  Query.Histogram histogram(Query.CountRequests query) {
    TimeRange range = query.range();
    long term = Terms.principal(query.principal());
    long clock = query.cursor() == null ? before(range) : Long.parseLong(query.cursor());
    var counts = new TreeMap<Integer, Long>();
    int counted = 0;
    for (; counted < POSTINGS_PER_QUERY; counted++) {
      clock = store.next(term, Terms.PRESENT, clock);
      if (clock == Store.NONE || !range.contains(clock)) {
        break;
      }
      counts.merge((int) ((clock - range.sinceMicros()) / query.bucketMicros()), 1L, Long::sum);
    }
    return new Query.Histogram(
        counts.entrySet().stream()
            .map(each -> new Query.Bucket(each.getKey(), each.getValue()))
            .toList(),
        counted == POSTINGS_PER_QUERY ? Long.toString(clock) : null);
  }

  /** Reads short runs of the log spread over time, and looks the text up as a whole name. */
  Query.Sample sample(Query.SampleRequests query, long now) {
    List<Action> actions =
        runs(query.range(), query.round(), now).stream()
            .filter(action -> query.range().contains(action.wallMicros()))
            .toList();
    String wanted = query.nameContains().toLowerCase(Locale.ROOT);
    var byName = new TreeMap<String, PrincipalShare>();
    int requests = 0;
    for (Action action : actions) {
      if (action.origin() instanceof Origin.Request request
          && !request.principal().startsWith("$")) {
        requests++;
        for (String name : matching(request, wanted)) {
          byName.merge(name, share(name, action, 1.0 / actions.size()), PrincipalShare::plus);
        }
      }
    }
    var principals = new ArrayList<>(byName.values());
    principals.sort(Comparator.comparingDouble(each -> -each.share()));
    principals.subList(Math.min(principals.size(), MOST_PRINCIPALS), principals.size()).clear();
    TimeRange named = span(query.nameContains(), query.range()).range();
    Revised last =
        named == null
            ? null
            : parts.history().get(parts.history().positionAt(named.untilMicros() - 1));
    if (last != null && isBy(last.action(), query.nameContains())) {
      principals.add(share(query.nameContains(), last.action(), 0));
    }
    return new Query.Sample(
        principals, (double) requests / Math.max(actions.size(), 1), store.recordCount());
  }

  /** A request's labels that hold a text, and its principal if that or one of those does. */
  private static List<String> matching(Origin.Request request, String lowerCase) {
    Predicate<String> holds = name -> name.toLowerCase(Locale.ROOT).contains(lowerCase);
    var names = new ArrayList<>(Labels.among(request.via()));
    names.removeIf(holds.negate());
    if (!names.isEmpty() || holds.test(request.principal())) {
      names.add(request.principal());
    }
    return names;
  }

  /**
   * A moment in a lull would always find the start of the next burst, and so only whoever is first
   * in bursts. So each run starts a random while after the action that its moment finds.
   */
  private List<Action> runs(TimeRange range, int round, long now) {
    var archive = new Archive(store);
    int most = SAMPLE_POINTS * SAMPLE_RUN;
    var quota = Quota.page(store.recordCount() <= most ? most + 1 : 1);
    List<Action> first = archive.actions(before(range), quota);
    if (!quota.isSpent()) {
      return first;
    }
    var actions = new ArrayList<Action>();
    long start = first.getFirst().position().clock();
    long step = Math.max(1, (Math.min(range.untilMicros(), now) - start) / SAMPLE_POINTS);
    quota = Quota.ofBytes(QuotaMeter.LIMIT);
    for (int point = 0; point < SAMPLE_POINTS && !quota.isSpent(); point++) {
      long random = Hashes.of(round, point) >>> 1;
      for (Action found : archive.actions(start + point * step + random % step, 1)) {
        long skipped = Hashes.of(random, 0) >>> (Long.SIZE - 1 - point % SKIP_BITS);
        List<Action> run = archive.actions(found.position().clock() - 1 + skipped, SAMPLE_RUN);
        for (Action action : run.isEmpty() ? List.of(found) : run) {
          actions.add(action);
          quota.spend(
              action.run().input().length()
                  + action.run().outputChars()
                  + action.run().loadedChars());
        }
      }
    }

    return actions;
  }

  private PrincipalShare share(String principal, Action action, double share) {
    List<String> handlers = List.of(parts.service().name() + "." + action.handler());
    return new PrincipalShare(principal, share, handlers, action.wallMicros());
  }
}
