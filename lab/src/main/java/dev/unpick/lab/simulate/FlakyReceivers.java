package dev.unpick.lab.simulate;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.testkit.FakeReceivers;
import dev.unpick.testkit.Receiver;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Receivers that are busy now and then, and whose answers get lost. */
final class FlakyReceivers implements Receiver {
  /** Waits that grow by an eighth reach a person within 70 attempts. */
  private static final int MAX_ATTEMPTS = 100;

  private final Map<String, Integer> attempts = new HashMap<>();
  private final Dice dice;
  private final FakeReceivers receivers;
  private int troublePercent;

  FlakyReceivers(Dice dice, Set<Feature> features, Application application, FakeReceivers real) {
    this.dice = dice;
    this.receivers = real;
    troublePercent = features.contains(Feature.FLAKY_RECEIVERS) ? 20 : 0;
    real.behave(
        application.blueprints().getFirst().kinds.getFirst(),
        _ -> Outcome.done(Json.write(Map.of("tracking", dice.below(Blueprint.VALUES)))));
  }

  void heal() {
    troublePercent = 0;
  }

  @Override
  public Outcome attempt(Attempt attempt) {
    if (attempts.merge(attempt.key(), 1, Integer::sum) > MAX_ATTEMPTS) {
      throw new Violation(EverythingEnds.class, "Attempts do not back off: " + attempt);
    }
    if (!dice.percent(troublePercent)) {
      return receivers.attempt(attempt);
    }
    if (dice.percent(50)) {
      return Outcome.notSent("busy", dice.oneOf(0, 30_000));
    }
    if (dice.percent(50)) {
      receivers.attempt(attempt);
    }
    return Outcome.unknown("no answer");
  }
}
