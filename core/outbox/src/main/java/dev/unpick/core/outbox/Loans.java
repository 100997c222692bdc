package dev.unpick.core.outbox;

import dev.unpick.core.outbox.Entry.Move;
import dev.unpick.core.outbox.LateNews.Kind;
import dev.unpick.core.outbox.NettingMessage.News;
import dev.unpick.core.outbox.Transfers.Loan;
import dev.unpick.model.api.EffectId;
import java.util.LinkedHashMap;
import java.util.Objects;

/**
 * Keeps an effect from taking back what an erased key's action has handed it. Only the lender's
 * partition knows whether that key is erased. So once any order to erase has come since the
 * handover, the effect asks there before its next step.
 */
final class Loans {
  private static final long ASK_AGAIN_MICROS = 1_000_000;
  private static final int ASKED_AT_ONCE = 256;

  private final OutboxParts parts;

  /** When each waiting effect last asked, the longest ago first. A new leader finds them again. */
  private final LinkedHashMap<EffectId, Long> asking = new LinkedHashMap<>();

  Loans(OutboxParts parts) {
    this.parts = parts;
  }

  /** What a giver's partition knows of the effect that it hands over. */
  Loan from(Entry giver) {
    return new Loan(giver.id.action(), giver.key, parts.host.lastErasure());
  }

  /** Whether what an entry has yet to take back may be an erased key's. */
  boolean isInDoubt(Entry entry) {
    Loan loan = entry.transfers.loan();
    return loan != null
        && !loan.key().isEmpty()
        && loan.heard() < parts.host.lastErasure()
        && entry.holdsALoan()
        && !entry.isRight()
        && !entry.words.isLeft()
        && !parts.reconciler.isPosting(entry);
  }

  /** The same for any effect that a carrier acts for. Those will ask. */
  boolean awaitsLender(Entry carrier) {
    boolean waits = false;
    for (Entry member : parts.reconciler.groupOf(carrier)) {
      if (isInDoubt(member)) {
        waits = true;
        if (!asking.containsKey(member.id)) {
          asking.putFirst(member.id, 0L);
        }
      }
    }
    return waits;
  }

  /** Asks for some of the waiting effects. A question or its answer can be lost in a resume. */
  void ask(long now) {
    for (int i = 0; i < ASKED_AT_ONCE && !asking.isEmpty(); i++) {
      if (now - asking.firstEntry().getValue() < ASK_AGAIN_MICROS) {
        return;
      }
      boolean isRepeat = asking.firstEntry().getValue() != 0;
      EffectId id = asking.pollFirstEntry().getKey();
      Entry entry = parts.store.find(id);
      if (entry != null && isInDoubt(entry)) {
        Loan loan = Objects.requireNonNull(entry.transfers.loan());
        // While that partition is down, repeats would only pile up.
        if (!isRepeat || parts.mailboxes.links().backlogTo(loan.lender().partition()) == 0) {
          send(Kind.IS_LENDER_ERASED, id, new EffectId(loan.lender(), ""), loan);
        }
        asking.put(id, now);
      }
    }
  }

  void answer(News question) {
    Loan loan = Objects.requireNonNull(question.about().transfers.loan());
    boolean isErased = parts.host.isErased(loan.key(), loan.lender().position());
    send(
        isErased ? Kind.LENDER_ERASED : Kind.LENDER_STANDS,
        question.move().to(),
        question.about().id,
        new Loan(loan.lender(), loan.key(), parts.host.lastErasure()));
  }

  private void send(Kind kind, EffectId from, EffectId to, Loan loan) {
    var about = new Entry(from);
    about.transfers.lend(loan);
    parts.mailboxes.send(to.action().partition(), new News(kind, "", new Move(to, 0, 0), about));
  }

  void hear(News answer, long now) {
    Entry entry = parts.store.find(answer.move().to());
    Loan told = Objects.requireNonNull(answer.about().transfers.loan());
    if (entry == null || !isInDoubt(entry) || !told.lender().equals(entry.transfers.lender())) {
      return;
    }
    if (answer.kind() == Kind.LENDER_ERASED) {
      parts.handovers.leaveErased(entry, now);
    } else {
      entry.transfers.lend(told);
      parts.store.save(entry);
      parts.reconciler.reconcile(entry, now);
    }
    if (!isInDoubt(entry)) {
      asking.remove(entry.id);
    }
  }
}
