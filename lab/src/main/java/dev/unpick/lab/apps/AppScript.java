package dev.unpick.lab.apps;

import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import java.util.SplittableRandom;

/**
 * An application's requests. Its history is a list of steps: a step starts when the one before has
 * ended with all its calls, and its own requests run in no fixed order.
 */
public interface AppScript {
  /** The principal that is revoked. */
  String AGENT = Firm.PRICING_AGENT;

  /** Makes one request. Any thread may call it, more than once, so it must change no state. */
  @FunctionalInterface
  interface Requests {
    Task make(long number, SplittableRandom random);
  }

  /** One of 40,000 principals that are never revoked. */
  static String user(SplittableRandom random) {
    return Firm.agent(random);
  }

  /** A count times {@code --scale}, and at least one. */
  int scaled(int count);

  /** Adds a step of history, with requests numbered from 0. */
  void step(long count, Requests requests);

  /** All that the agent does in later steps is revoked. Call it once. */
  void agentGoesWrong();

  /** Adds live requests that touch damaged rows. Their rate is a share of {@code --rate}. */
  void liveOnDamage(double share, Requests requests);

  /** Adds live requests that touch no damaged row, so that a repair should not disturb them. */
  void liveElsewhere(double share, Requests requests);
}
