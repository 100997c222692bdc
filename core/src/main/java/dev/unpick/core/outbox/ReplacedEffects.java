package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.News;
import dev.unpick.model.history.Status;
import java.util.List;

/**
 * An effect that another action's replaces has handed over what it sent, and is open until that
 * taker, in any partition, says what became of it. Without that word it may stand, and so counts as
 * re-executed.
 */
record ReplacedEffects(Listings listings, Rounds rounds, Mailboxes mailboxes) {
  /** Whether a giver waits on. It stops if the word may have been lost. */
  boolean awaitsTaker(Entry giver) {
    if (giver.isUnsure() || rounds.isAbandoned(giver.epoch)) {
      listings.replaced(giver, Status.RE_EXECUTED);
    }
    return giver.taker != null;
  }

  void takenBack(Entry taker) {
    end(taker, LateNews.Kind.TAKEN_BACK);
  }

  void takenOver(Entry taker) {
    tell(taker, LateNews.Kind.TAKEN_OVER);
  }

  /** Call it once an entry has its new stage. */
  void filed(Entry taker) {
    if (taker.operation == null && taker.held == null) {
      end(taker, LateNews.Kind.NEVER_ARRIVED);
    } else if (taker.stage == Stage.SETTLED) {
      end(taker, LateNews.Kind.STANDS);
    } else if (taker.stage == Stage.PARKED) {
      tell(taker, LateNews.Kind.ASKED);
    }
  }

  private void end(Entry taker, LateNews.Kind outcome) {
    tell(taker, outcome);
    taker.givers = List.of();
  }

  private void tell(Entry taker, LateNews.Kind kind) {
    for (Entry.Move giver : taker.givers) {
      mailboxes.send(
          giver.to().action().partition(), new News(kind, "", giver, new Entry(taker.id)));
      mailboxes.seal();
    }
  }
}
