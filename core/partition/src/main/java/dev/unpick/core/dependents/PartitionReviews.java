package dev.unpick.core.dependents;

import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.model.Position;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Takes a partition's part in reviews, and tells the outbox what they found. */
public final class PartitionReviews {
  private final Parts parts;
  private final Outbox outbox;
  private final Outcomes outcomes;
  private final ReviewShare decisions;
  private final ReviewShare steps;

  public PartitionReviews(Parts parts, Outbox outbox) {
    this.parts = parts;
    this.outbox = outbox;
    outcomes = new Outcomes(parts, outbox.holds());
    decisions = new ReviewShare(parts, outbox, outcomes, Review.Kind.DECISIONS);
    steps = new ReviewShare(parts, outbox, outcomes, Review.Kind.STEPS);
  }

  /** The argument says whether the report has room for all follow-ups. */
  public ReviewStatus status(boolean showsAllFollowUps) {
    return new ReviewStatus(
        outbox.holds().wantsReviewFrom(),
        new ReviewStatus.Part(
            parts.listings().nextUndecidedSince(0, List.of(), Position.START) != null,
            outcomes.last(Review.Kind.DECISIONS)),
        new ReviewStatus.Part(
            outbox.holds().nextStep(null) != null, outcomes.last(Review.Kind.STEPS)),
        outbox.holds().stepsEnded(),
        showsAllFollowUps ? outbox.resultsThrough() : 0);
  }

  /**
   * Returns whether the outbox goes by another review now. The decisions from before a clock value
   * are about to lapse.
   */
  public boolean follow(ReviewMessage.Brief brief, long lapsedBefore, long now) {
    return of(brief.kind()).follow(brief, lapsedBefore, now);
  }

  public void receive(int from, Frame.Packet packet, long now) {
    of(ReviewScope.kindOf(packet.epoch())).receive(from, packet, now);
  }

  public void receive(int from, Frame.Ack ack, long now) {
    of(ReviewScope.kindOf(ack.epoch())).receive(from, ack, now);
  }

  private ReviewShare of(Review.Kind kind) {
    return kind == Review.Kind.STEPS ? steps : decisions;
  }

  /** Those of the searches that are under way here. */
  public List<Links<?>> links() {
    return Stream.<Links<?>>of(decisions.links(), steps.links()).filter(Objects::nonNull).toList();
  }

  /** Does a slice of each search, and returns whether there is more to do. */
  public boolean work() {
    boolean ofDecisions = decisions.work();
    return steps.work() || ofDecisions;
  }

  /** Call it before each seal. */
  public void flush(long now) {
    decisions.flush(now);
    steps.flush(now);
  }

  /** This partition has lost history, and perhaps leads with it. The coordinator begins anew. */
  public void wentBack() {
    decisions.leave();
    steps.leave();
    outcomes.forgetAll();
  }
}
