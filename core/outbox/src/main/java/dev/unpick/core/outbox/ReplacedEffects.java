package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.News;
import dev.unpick.model.api.EffectId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * An effect that another action's replaces has handed over what it sent, and is open until that
 * taker, in any partition, says what became of it. After a loss it asks, and takes back what nobody
 * holds.
 */
final class ReplacedEffects {
  private static final long ASK_AGAIN_MICROS = 1_000_000;
  private static final int ASKED_AT_ONCE = 256;

  private final Rounds rounds;
  private final Mailboxes mailboxes;

  /** The givers whose handover or word may be lost. A new leader finds them again. */
  private final Set<EffectId> inDoubt = new LinkedHashSet<>();

  private long askedAt;

  ReplacedEffects(Rounds rounds, Mailboxes mailboxes) {
    this.rounds = rounds;
    this.mailboxes = mailboxes;
  }

  boolean awaitsTaker(Entry giver) {
    if (giver.transfers.taker() != null
        && (giver.doubts.isUnsure() || rounds.isAbandoned(giver.epoch))) {
      inDoubt.add(giver.id);
    }
    return giver.transfers.taker() != null;
  }

  /** Some of the givers that should now ask who holds what they sent. */
  List<EffectId> toAsk(long now) {
    if (inDoubt.isEmpty() || now - askedAt < ASK_AGAIN_MICROS) {
      return List.of();
    }
    askedAt = now;
    return inDoubt.stream().limit(ASKED_AT_ONCE).toList();
  }

  void heard(EffectId giver) {
    inDoubt.remove(giver);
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
    } else if (taker.stage() == Stage.SETTLED) {
      end(taker, LateNews.Kind.ofHolder(taker));
    } else if (taker.stage() == Stage.PARKED) {
      tell(taker, LateNews.Kind.ASKED);
    }
  }

  private void end(Entry taker, LateNews.Kind outcome) {
    tell(taker, outcome);
    taker.transfers.dropGivers();
  }

  private void tell(Entry taker, LateNews.Kind kind) {
    for (Entry.Move giver : taker.transfers.givers()) {
      mailboxes.send(
          giver.to().action().partition(), new News(kind, "", giver, new Entry(taker.id)));
      mailboxes.seal();
    }
  }
}
