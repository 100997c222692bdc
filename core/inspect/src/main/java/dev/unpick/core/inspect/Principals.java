package dev.unpick.core.inspect;

import dev.unpick.model.Position;
import dev.unpick.model.api.Query;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Activity;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.TimeRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Who did how much, and when. Each answers one question. */
final class Principals {
  private static final int MOST_PRINCIPALS = 25;
  private static final int SAMPLING_ROUNDS = 6;
  private static final int MOST_BUCKETS = 1000;

  /** The most queries to each partition for one chart, which bounds it to about a second. */
  private static final int COUNTING_ROUNDS = 64;

  private static final int LEAST_SHARE_OF_PAGE = 32;

  private final Partitions partitions;
  private final Gathering gathering;

  Principals(Partitions partitions) {
    this.partitions = partitions;
    gathering = new Gathering(partitions);
  }

  List<PrincipalShare> busiest(String nameContains, TimeRange range) {
    return gathering.wholeOrThrow(sampled(nameContains, range, partitions.all()));
  }

  /** It leaves out the partitions that do not answer. */
  List<PrincipalShare> sampled(String nameContains, TimeRange range, List<Integer> among) {
    var samples = new ArrayList<Query.Sample>();
    // In an outage the others have more to do, and a rough answer must come soon.
    for (int round = 0; round < SAMPLING_ROUNDS && gathering.isWhole(); round++) {
      var query = new Query.SampleRequests(nameContains, range, round);
      samples.addAll(gathering.askEach(among, query, Query.Sample.class).values());
    }
    double requests =
        samples.stream().mapToDouble(each -> each.requestShare() * each.actions()).sum();
    var byName = new TreeMap<String, PrincipalShare>();
    for (Query.Sample sample : samples) {
      for (PrincipalShare seen : sample.principals()) {
        double weight = sample.actions() / Math.max(requests, 1);
        byName.merge(seen.principal(), seen.times(weight), PrincipalShare::plus);
      }
    }
    return byName.values().stream()
        .sorted(
            Comparator.comparing((PrincipalShare each) -> !each.principal().equals(nameContains))
                .thenComparingDouble(each -> -each.share()))
        .limit(MOST_PRINCIPALS)
        .toList();
  }

  Activity activity(String principal, TimeRange range, int buckets) {
    if (buckets < 1 || buckets > MOST_BUCKETS) {
      throw new IllegalArgumentException("buckets must be from 1 to " + MOST_BUCKETS);
    }
    Map<Integer, TimeRange> spans = spans(principal, range);
    if (spans.isEmpty()) {
      return gathering.wholeOrThrow(
          new Activity(principal, range.sinceMicros(), 1, Map.of(), true));
    }
    long first = spans.values().stream().mapToLong(TimeRange::sinceMicros).min().orElseThrow();
    long last = spans.values().stream().mapToLong(TimeRange::untilMicros).max().orElseThrow();
    var shown =
        new TimeRange(
            range.sinceMicros() == 0 ? first : range.sinceMicros(),
            range.untilMicros() == Long.MAX_VALUE ? last : range.untilMicros());
    long bucketMicros = Math.ceilDiv(shown.untilMicros() - shown.sinceMicros(), buckets);
    var counts = new TreeMap<String, List<Long>>();
    boolean complete =
        gathering.readAll(
            List.copyOf(spans.keySet()),
            COUNTING_ROUNDS,
            cursor -> new Query.CountRequests(principal, shown, bucketMicros, cursor),
            Query.Histogram.class,
            (partition, bucket) -> {
              List<Long> series =
                  counts.computeIfAbsent(
                      partitions.service(partition),
                      _ -> new ArrayList<>(Collections.nCopies(buckets, 0L)));
              series.set(bucket.index(), series.get(bucket.index()) + bucket.count());
            });
    return gathering.wholeOrThrow(
        new Activity(principal, shown.sinceMicros(), bucketMicros, counts, complete));
  }

  private Map<Integer, TimeRange> spans(String principal, TimeRange range) {
    var query = new Query.FindSpan(principal, range);
    var spans = new TreeMap<Integer, TimeRange>();
    for (var answer : gathering.askEach(partitions.all(), query, Query.Span.class).entrySet()) {
      TimeRange span = answer.getValue().range();
      if (span != null) {
        spans.put(answer.getKey(), span);
      }
    }
    return spans;
  }

  /** Merges the partitions' listings by position, as far as all of them have been read. */
  Page<ActionRecord> requests(String principal, TimeRange range, Paging paging) {
    int share = Math.max(LEAST_SHARE_OF_PAGE, 2 * paging.limit() / partitions.all().size());
    var query =
        new Query.ListActions(
            principal, range, new Paging(paging.cursor(), Math.min(share, paging.limit())));
    var parts = gathering.askEach(partitions.all(), query, Query.Records.class).values();
    Position readUpTo =
        parts.stream()
            .map(part -> part.next() == null ? Position.END : Position.parse(part.next()))
            .reduce(Position.END, Position::min);
    List<ActionRecord> merged =
        parts.stream()
            .flatMap(part -> part.items().stream())
            .filter(each -> !readUpTo.isBefore(position(each)))
            .sorted(Comparator.comparing(Principals::position))
            .toList();
    if (merged.size() > paging.limit()) {
      List<ActionRecord> items = merged.subList(0, paging.limit());
      return gathering.wholeOrThrow(new Page<>(items, position(items.getLast()).toString()));
    }
    return gathering.wholeOrThrow(
        new Page<>(merged, readUpTo.equals(Position.END) ? null : readUpTo.toString()));
  }

  private static Position position(ActionRecord record) {
    return record.action().id().position();
  }
}
