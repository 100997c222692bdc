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
  private static final String TAKEN_BACK = "One just like it has been taken back since, as ";

  /** A take-back looks at no more that are all alike. */
  private static final int MOST_ALIKE = 64;

  private final OutboxParts parts;

  /** By what they would leave standing. */
  private final EffectSets<String> alike;

  Repeats(OutboxParts parts) {
    this.parts = parts;
    alike = parts.store.corrections;
  }

  void add(Entry entry) {
    alike.add(digest(entry.subject()), entry.id);
  }

  /** What is to be said with an entry's question, since it was first asked. Mostly nothing. */
  static String news(Entry entry) {
    return entry.held == null && entry.words.remark().startsWith(TAKEN_BACK)
        ? entry.words.remark()
        : "";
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
        entry.words.remark(TAKEN_BACK + by);
        parts.store.save(entry);
      } else if (entry.held != null && entry.operation == null && !hasEndedAWord) {
        hasEndedAWord = true;
        entry.held = null;
        entry.words.remark(TAKEN_BACK + by);
        parts.lostSteps.askIfSentBefore(entry, now);
      }
    }
  }

  /** No correction's key has a space. */
  private static String digest(Run.Effect effect) {
    return "like " + Hashes.of(Hashes.of(0, Review.addresseeOf(effect)), effect.payload());
  }
}
