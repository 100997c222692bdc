package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.testkit.Timeline;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A review records and sends nothing, so a cluster seems to be at rest meanwhile. One that goes on
 * taking steps is given its time, and must end. One that stalls or starts again gets none.
 */
final class ReviewsEnd {
  /** Several times as long as a step takes in the smallest slices. */
  private static final long STALL_MICROS = TimeUnit.SECONDS.toMicros(3);

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Timeline timeline;

  /** By kind, the link of the last review that a partition was asked to join. */
  private final Map<Review.Kind, Long> latest = new EnumMap<>(Review.Kind.class);

  private record Share(long link, int partition) {}

  /** The number of the furthest page that each has stored. */
  private final Map<Share, Long> lastPages = new HashMap<>();

  /** By link, when a partition last stored a further page of the search. */
  private final Map<Long, Long> movedAt = new HashMap<>();

  /** By link, when one first did. */
  private final Map<Long, Long> begunAt = new HashMap<>();

  ReviewsEnd(Timeline timeline) {
    this.timeline = timeline;
  }

  void sent(Envelope envelope) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Review review
          && ReviewMessage.CODEC.decode(review.bytes()) instanceof ReviewMessage.Brief brief
          && brief.open() != null) {
        latest.put(brief.kind(), brief.open().link());
      }
    }
  }

  void committed(int partition, Batch batch) {
    latest.forEach(
        (kind, link) -> {
          int space =
              kind == Review.Kind.STEPS ? Spaces.SEARCH_OF_STEPS : Spaces.SEARCH_OF_DECISIONS;
          long page =
              batch.puts().stream()
                  .filter(put -> put.space() == space && put.key()[0] == Tables.Search.PAGES)
                  .mapToLong(put -> ByteBuffer.wrap(put.key()).getLong(1))
                  .max()
                  .orElse(-1);
          var share = new Share(link, partition);
          if (page > lastPages.getOrDefault(share, -1L)) {
            lastPages.put(share, page);
            begunAt.putIfAbsent(link, timeline.now());
            movedAt.put(link, timeline.now());
          }
        });
  }

  /** The most time, after some moment, from the first to the last step of one review. */
  long longestSince(long micros) {
    return movedAt.entrySet().stream()
        .mapToLong(it -> it.getValue() - Math.max(micros, begunAt.getOrDefault(it.getKey(), 0L)))
        .max()
        .orElse(0);
  }

  /** Runs until those that are under way now take no more steps. */
  void await() {
    var underWay = movedAt.keySet().stream().filter(this::isMoving).toList();
    if (!timeline.runUntil(() -> underWay.stream().noneMatch(this::isMoving), PATIENCE)) {
      throw new Violation(ReviewsEnd.class, "A review still takes steps after " + PATIENCE);
    }
  }

  private boolean isMoving(long link) {
    return timeline.now() - movedAt.getOrDefault(link, 0L) < STALL_MICROS;
  }
}
