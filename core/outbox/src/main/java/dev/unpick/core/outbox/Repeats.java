package dev.unpick.core.outbox;

import dev.unpick.core.review.Review;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;

/**
 * The effects of actions that may have run before a loss. A person who finds one standing at its
 * receiver may have found the earlier run's, which the redo then takes back. So that ends their
 * word, and makes a new question of one that is still open.
 */
final class Repeats {
  /** A take-back looks at no more that are all alike. */
  private static final int MOST_ALIKE = 64;

  private final OutboxParts parts;

  private final EffectSets<Long> alike;

  Repeats(OutboxParts parts) {
    this.parts = parts;
    alike = parts.store.maybeRepeats;
  }

  void add(Entry entry) {
    alike.add(digest(entry.subject()), entry.id);
  }

  /** What is to be said with an entry's question, since it was first asked. Mostly nothing. */
  static String news(Entry entry) {
    EffectId like = entry.doubts.likeTakenBack();
    return like == null ? "" : "One just like it has been taken back since, as " + like;
  }

  /** An effect has taken back all that it held. */
  void takenBack(EffectId by, Run.Effect gone, long now) {
    boolean hasEndedAWord = false;
    for (EffectId id : alike.page(digest(gone), null, MOST_ALIKE)) {
      Entry entry = parts.store.find(id);
      if (entry == null
          || id.equals(by)
          || entry.implied
          || !entry.doubts.isKeyGuessed()
          || !entry.listings.isEmpty()) {
        alike.remove(digest(gone), id); // It has left by itself, or a repair looks after it.
      } else if (entry.held == null && entry.stage() == Stage.PARKED) {
        entry.doubts.likeWasTakenBack(by);
        parts.store.save(entry);
      } else if (entry.held != null && entry.operation == null && !hasEndedAWord) {
        hasEndedAWord = true;
        entry.held = null;
        entry.doubts.likeWasTakenBack(by);
        parts.lostSteps.askIfSentBefore(entry, now);
      }
    }
  }

  private static long digest(Run.Effect effect) {
    return Hashes.of(Hashes.of(0, Review.addresseeOf(effect)), effect.payload());
  }
}
