package dev.unpick.core.outbox;

import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.Resolution;
import java.util.ArrayList;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Carries out what people say to the questions of {@link LostHoldings}. */
record LossAnswers(
    OutboxStore store, HoldsInput input, Reconciler reconciler, Handovers handovers) {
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
      var _ = input.ofEffect(entry.subject(), answer);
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
  void holds(Entry entry, String answer, long now) {
    var all = new ArrayList<>(input.ofEffect(entry.subject(), answer));
    all.sort(Comparator.comparingInt(it -> it.is(entry.wanted) ? 0 : it.is(entry.held) ? 1 : 2));
    reconciler.lostHoldings.learn(entry, all.isEmpty() ? null : all.removeFirst(), now);
    for (Holding other : all) {
      var holding = new Entry(entry.id);
      reconciler.lostHoldings.receive(holding, other.effect(), other);
      handovers.setAsideFound(holding, entry, now);
    }
    reconciler.reconcile(entry, now);
  }
}
