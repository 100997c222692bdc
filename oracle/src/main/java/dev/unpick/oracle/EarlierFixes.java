package dev.unpick.oracle;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Doubt.Cause;
import dev.unpick.model.history.Revision;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.4.0 guessed which adds were fixes by hand. Its guesses are taken as recorded: the
 * replay counts all the same, and only a keep answers one.
 */
final class EarlierFixes {
  private EarlierFixes() {}

  static Judgement weigh(
      Subject subject, Orders.Standing orders, Judgement replayed, Rulings rulings) {
    if (replayed.cause() != null
        || !isGuess(subject.recorded().standing().doubt())
        || subject.recorded().revisions().stream().noneMatch(it -> wasGuessed(it, rulings))) {
      return replayed;
    }
    boolean kept =
        replayed.run().isCancelled()
            || subject.recorded().revisions().stream()
                .map(Revision::doubt)
                .anyMatch(doubt -> doubt != null && isGuess(doubt) && orders.keeps(doubt.seen()));
    return new Judgement(replayed.run(), Cause.FIXED_BY_HAND, kept, false, false);
  }

  /** That release sometimes stored one guess twice. */
  static boolean wasGuessed(Revision revision, Rulings rulings) {
    return isGuess(revision.doubt()) && rulings.isOfEarlierRelease(revision.repair());
  }

  private static boolean isGuess(@Nullable Doubt doubt) {
    return doubt != null && doubt.cause() == Cause.FIXED_BY_HAND;
  }
}
