package dev.unpick.core.review;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.unpick.core.control.Version;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.link.Frame;
import dev.unpick.model.api.SearchStep;
import dev.unpick.model.codec.Codec;
import java.util.Map;

/**
 * What the coordinator and a partition tell each other during a {@link Review}. Any may be lost.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ReviewMessage {
  Codec<ReviewMessage> CODEC = Codec.json(ReviewMessage.class);

  Scope scope();

  /**
   * One review.
   *
   * @param throughClock no effect that has changed up to the epoch is later
   * @param stoppable the epoch of each repair that has published, and may yet be taken back. The
   *     decisions that those have settled count as open, since a stop would open them again
   */
  record Scope(
      Version id, Review.Kind kind, long epoch, long throughClock, Map<Long, Long> stoppable) {}

  record Step(Scope scope, SearchStep step) implements ReviewMessage {}

  record Stepped(Scope scope, SearchStep.Result result) implements ReviewMessage {}

  /** Asks what a partition's handlers read and call, since the search lacks another. */
  record Survey(Scope scope) implements ReviewMessage {}

  record Surveyed(Scope scope, Flows flows) implements ReviewMessage {}

  /**
   * The search is over.
   *
   * @param tookPart whether the receiver was sent any step
   */
  record End(Scope scope, Review.Extent extent, boolean tookPart) implements ReviewMessage {}

  /** The sender no longer has what it had found. */
  record Forgotten(Scope scope) implements ReviewMessage {}

  default Frame frame() {
    return new Frame.Review(CODEC.encode(this));
  }
}
