package dev.unpick.lab.simulate;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.EffectKind;
import dev.unpick.testkit.FakeReceivers;
import dev.unpick.testkit.Receiver;
import dev.unpick.testkit.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Receivers that are busy now and then, whose answers get lost, and who may then refuse a key that
 * they have carried out.
 */
final class FlakyReceivers implements Receiver {
  private static final Duration AGE = Duration.ofMinutes(2);
  private static final Duration WATCHED = Duration.ofSeconds(10);

  private final Map<String, Integer> attempts = new HashMap<>();
  private final Set<String> unanswered = new HashSet<>();
  private final Dice dice;
  private final FakeReceivers receivers;
  private int troublePercent;

  FlakyReceivers(Dice dice, Set<Feature> features, Application application, FakeReceivers real) {
    this.dice = dice;
    this.receivers = real;
    troublePercent = features.contains(Feature.FLAKY_RECEIVERS) ? 20 : 0;
    for (EffectKind<?> kind : Dialect.heard(application.blueprints().getFirst()).kinds()) {
      if (kind.name().startsWith(Dialect.BOOKING)) {
        real.behave(kind, this::book);
      }
    }
  }

  private Outcome book(Attempt attempt) {
    int tracking = dice.below(Blueprint.VALUES);
    return Outcome.done(Json.write(new Dialect.Seated("", tracking, attempt.key(), "aisle")));
  }

  void heal() {
    troublePercent = 0;
  }

  /** A wait is an eighth of its operation's age, which by now is longer than the time watched. */
  void requireBackOff(Timeline timeline) {
    var before = new TreeMap<>(attempts);
    timeline.jump(AGE);
    timeline.runFor(WATCHED);
    before.forEach(
        (key, count) -> {
          // One that was on its way at the jump, and one that was overdue.
          if (attempts.getOrDefault(key, 0) > count + 2) {
            throw new Violation(
                EverythingEnds.class, "The attempts at " + key + " do not back off");
          }
        });
  }

  @Override
  public Outcome attempt(Attempt attempt) {
    attempts.merge(attempt.key(), 1, Integer::sum);
    if (unanswered.contains(attempt.key()) && dice.percent(troublePercent)) {
      return Outcome.refused("this key has been used");
    }
    if (!dice.percent(troublePercent)) {
      return receivers.attempt(attempt);
    }
    if (dice.percent(50)) {
      return Outcome.notSent("busy", dice.oneOf(0, 30_000));
    }
    if (dice.percent(50)) {
      receivers.attempt(attempt);
      if (attempt.verb() != Attempt.Verb.LOOK_UP) {
        unanswered.add(attempt.key());
      }
    }
    return Outcome.unknown("no answer");
  }
}
