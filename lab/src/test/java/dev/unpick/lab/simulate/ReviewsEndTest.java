package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.control.Version;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.testkit.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only a review that gets further is given time. */
final class ReviewsEndTest {
  private final Timeline timeline = new Timeline();
  private final ReviewsEnd reviews = new ReviewsEnd(timeline);

  @Test
  void eachFurtherPageEarnsTime() {
    assertThat(secondsEarnedBy(0, 1, 2, 3)).isEqualTo(3);
  }

  @Test
  void aSearchThatBeginsAgainEarnsNone() {
    assertThat(secondsEarnedBy(0, 1, 0, 1)).isOne();
  }

  /** One partition stores a page each second. */
  private long secondsEarnedBy(long... pages) {
    Review.Kind kind = Review.Kind.DECISIONS;
    var scope = new ReviewScope(ReviewScope.linkOf(kind, 1, 1), 2, 0, Map.of());
    var brief =
        new ReviewMessage.Brief(kind, Version.NONE, 0, null, scope, ReviewMessage.Request.JOIN);
    reviews.sent(new Envelope(Catalog.COORDINATOR, null, List.of(brief.frame())));
    for (long page : pages) {
      byte[] key = Staging.tagged(Tables.Search.PAGES, Keys.of(page));
      var put = new Batch.Put(Spaces.SEARCH_OF_DECISIONS, key, new byte[0]);
      reviews.committed(1, new Batch(1, 0, List.of(put), List.of(), List.of(), 0));
      timeline.runFor(Duration.ofSeconds(1));
    }
    return Duration.ofNanos(1000 * reviews.longestSince(0)).toSeconds();
  }
}
