package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.testkit.Timeline;
import java.time.Duration;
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
  private final Map<ReviewMessage.Scope, Progress> reviews = new HashMap<>();

  private static final class Progress {
    /** By partition, the last that it has answered. */
    final Map<Integer, Integer> steps = new HashMap<>();

    long movedAt;
  }

  ReviewsEnd(Timeline timeline) {
    this.timeline = timeline;
  }

  void sent(int from, Envelope envelope) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Review review
          && ReviewMessage.CODEC.decode(review.bytes()) instanceof ReviewMessage.Stepped answer) {
        Progress progress = reviews.computeIfAbsent(answer.scope(), _ -> new Progress());
        if (answer.result().number() > progress.steps.getOrDefault(from, -1)) {
          progress.steps.put(from, answer.result().number());
          progress.movedAt = timeline.now();
        }
      }
    }
  }

  /** Runs until those that are under way now take no more steps. */
  void await() {
    var underWay = reviews.values().stream().filter(this::isMoving).toList();
    if (!timeline.runUntil(() -> underWay.stream().noneMatch(this::isMoving), PATIENCE)) {
      throw new Violation(ReviewsEnd.class, "A review still takes steps after " + PATIENCE);
    }
  }

  private boolean isMoving(Progress review) {
    return timeline.now() - review.movedAt < STALL_MICROS;
  }
}
