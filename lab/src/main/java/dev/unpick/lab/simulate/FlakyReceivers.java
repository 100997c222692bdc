package dev.unpick.lab.simulate;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.testkit.FakeReceivers;
import dev.unpick.testkit.Receiver;
import java.util.Map;
import java.util.Set;

/** Receivers that are busy now and then, and whose answers get lost. */
final class FlakyReceivers implements Receiver {
  private final Dice dice;
  private final FakeReceivers receivers;
  private int troublePercent;
  private int attempts;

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

  int attempts() {
    return attempts;
  }

  @Override
  public Outcome attempt(Attempt attempt) {
    attempts++;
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
