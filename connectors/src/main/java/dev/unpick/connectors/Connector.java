package dev.unpick.connectors;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import java.util.function.BooleanSupplier;

/** The way to one receiver. Many threads call it at once, and each blocks until it knows. */
interface Connector extends AutoCloseable {
  /** How many attempts may be under way at once. */
  int concurrency();

  /** Whether that bounds all kinds together, and not each of them. */
  default boolean sharesConcurrency() {
    return true;
  }

  /**
   * Makes the request at most once. A reason has the receiver's words uncut: see {@link Reasons}.
   */
  Outcome carryOut(Attempt attempt, BooleanSupplier leads) throws InterruptedException;

  @Override
  void close();
}
