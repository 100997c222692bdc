package dev.unpick.core.partition;

import dev.unpick.core.link.Posting;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;

/**
 * A sender's copies of the postings that were carried out, by where they ran. A receiver that goes
 * back in time has no other way to get them again, and the outbox forgets what is delivered.
 */
public final class SentPostings {
  private static final int EXPECTED = 256;

  private SentPostings() {}

  public static void add(Staging staging, Posting posting) {
    staging.put(Spaces.SENT_POSTINGS, Keys.of(posting.ran()), Posting.CODEC.encode(posting));
  }

  /** The next committed ones. There are none only at the end. */
  public static List<Posting> after(Staging staging, Position position, Quota quota) {
    var page = new ArrayList<Posting>();
    var entries =
        staging
            .store()
            .entries(Spaces.SENT_POSTINGS, Keys.of(position.successor()), null, EXPECTED);
    while (entries.hasNext() && !quota.isSpent()) {
      var entry = entries.next();
      page.add(Posting.CODEC.decode(entry.value()));
      quota.spend(entry.bytes());
    }
    return page;
  }

  public static void expireBefore(Staging staging, long clock) {
    staging.clearBelow(Spaces.SENT_POSTINGS, Keys.of(Position.before(clock)));
  }
}
