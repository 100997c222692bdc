package dev.unpick.core.outbox;

import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries out what people say to the questions of {@link LostHoldings}. */
record LossAnswers(
    OutboxStore store,
    Listings listings,
    HoldsInput input,
    Reconciler reconciler,
    Handovers handovers) {
  /** Takes a statement about a whole kind. The caller has the parked effects look again. */
  void state(OutboxCommand.State order, long wallMicros) {
    Holdings said = HoldsInput.parse(order.holdings());
    var word =
        new Statements.Word(
            EffectView.Decision.of(Resolution.HOLDS, order.author(), wallMicros),
            Math.max(wallMicros, store.lostTime().rerunThrough()),
            said.others());
    reconciler.lostHoldings.statements().add(order.kind(), word, input.ofKind(order.kind(), said));
  }

  /** Throws unless a word's input fits the question. */
  void check(Entry entry, Resolution word, String answer) {
    if (word == Resolution.HOLDS) {
      HoldsInput.requireAgreement(HoldsInput.parse(answer));
      var _ = input.ofEffect(entry.subject(), answer);
      for (Entry other : reconciler.family.sharingTotalWith(entry)) {
        if (reconciler.family.isUnderWay(other)) {
          throw new Refusal(
              Problem.CONFLICT,
              "A step of %s may yet change that total. Settle it first".formatted(other.id));
        }
      }
    } else if (word == Resolution.SEND) {
      var _ = givenKey(entry, answer);
    }
  }

  private static @Nullable String givenKey(Entry entry, String answer) {
    return answer.isEmpty() || entry.held == null ? null : HoldsInput.key(answer);
  }

  /** The receiver holds what is shown, perhaps under another key. */
  void asShown(Entry entry, Cause cause, String answer) {
    String key = givenKey(entry, answer);
    if (key != null) {
      entry.rekey(key);
    }
    if (cause == Cause.KEY_UNKNOWN) {
      entry.doubts.knowKey();
    } else {
      entry.doubts.heard();
    }
  }

  /** If the receiver holds several, the entry keeps the best, and the others are taken back. */
  void holds(Entry asked, String answer, long now) {
    var all = new ArrayList<>(input.ofEffect(asked.subject(), answer));
    Entry entry = takeOverShares(asked, now);
    all.removeIf(it -> isAnothersOfItsFamily(it, entry));
    all.sort(Comparator.comparingInt(it -> it.is(entry.wanted) ? 0 : it.is(entry.held) ? 1 : 2));
    reconciler.lostHoldings.learn(entry, all.isEmpty() ? null : all.removeFirst(), now);
    if (!entry.id.equals(asked.id) && (!entry.isRight() || entry.listings.isEmpty())) {
      long repair = (entry.listings.isEmpty() ? asked : entry).listings.getLast().repair();
      listings.openLast(entry, repair, true, entry.subject());
    }
    for (Holding other : all) {
      var holding = new Entry(entry.id);
      reconciler.lostHoldings.receive(holding, other.effect(), other);
      handovers.setAsideFound(holding, entry, now);
    }
    reconciler.reconcile(entry, now);
  }

  /** Returns the one entry that stands for a whole total from now on, and asks what any did. */
  private Entry takeOverShares(Entry asked, long now) {
    List<Entry> sharing = reconciler.family.sharingTotalWith(asked);
    Entry keeper = sharing.getFirst();
    if (sharing.size() == 1) {
      return keeper;
    }
    for (Entry each : sharing) {
      each.words.askAgainIfLeft();
      if (each.operation != null && each.operation.cause != null) {
        each.words.ask(Cause.ASKED_BEFORE);
      }
      keeper.words.askAs(each.words);
    }
    if (!keeper.id.equals(asked.id)) {
      keeper.words.add(asked.words.decisions().getLast());
    }
    if (keeper.operation != null) {
      reconciler.abandon(keeper, now);
    }
    for (Entry share : sharing.subList(1, sharing.size())) {
      share.doubts.heard();
      share.words.dropQuestion();
      reconciler.giveUp(share, "What was sent has passed to " + keeper.id, now);
    }
    return keeper;
  }

  /** A person cannot tell which of an effect's entries stands for what. */
  private boolean isAnothersOfItsFamily(Holding found, Entry entry) {
    String key = found.key();
    Predicate<Entry> has = it -> key == null ? found.is(it.held) : reconciler.family.holds(it, key);
    return !has.test(entry)
        && (key != null || !found.is(entry.wanted))
        && reconciler.family.of(entry).stream().anyMatch(has);
  }
}
