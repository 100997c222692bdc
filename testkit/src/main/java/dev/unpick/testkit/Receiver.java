package dev.unpick.testkit;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;

/** Stands in for the connectors and for the world behind them. */
@FunctionalInterface
public interface Receiver {
  /** Carries out an attempt that leaves the cluster. */
  Outcome attempt(Attempt attempt);
}
