package dev.unpick.lab.simulate;

import dev.unpick.model.api.Attempt;
import dev.unpick.testkit.FakeReceivers;
import java.util.HashSet;

/** Promise 3, outside. No receiver acts twice on one key, and no send is taken back twice. */
final class EffectsHappenOnce implements Checker {
  private final FakeReceivers receivers;

  EffectsHappenOnce(FakeReceivers receivers) {
    this.receivers = receivers;
  }

  @Override
  public void ended() {
    var keys = new HashSet<String>();
    var amended = new HashSet<String>();
    for (Attempt attempt : receivers.log()) {
      require(keys.add(attempt.key()), () -> "Carried out twice: " + attempt);
      if (attempt.verb() == Attempt.Verb.VOID) {
        require(keys.containsAll(attempt.amends()), () -> "Voided before it was sent: " + attempt);
        require(amended.addAll(attempt.amends()), () -> "Voided twice: " + attempt);
      }
    }
  }
}
