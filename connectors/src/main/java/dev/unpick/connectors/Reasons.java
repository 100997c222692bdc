package dev.unpick.connectors;

import dev.unpick.model.api.Outcome;

/** Makes a receiver's words fit to be stored and shown to auditors. It may quote what it got. */
final class Reasons {
  private static final int MAX_CHARS = 300;

  private Reasons() {}

  static Outcome fitToShow(Outcome outcome, Secret secret) {
    return outcome.kind() == Outcome.Kind.DONE
        ? outcome
        : new Outcome(
            outcome.kind(), oneLine(secret.hideIn(outcome.text())), outcome.retryAfterMicros());
  }

  static String oneLine(String words) {
    String line = words.replaceAll("[\\p{Cntrl}\\s]+", " ").strip();
    return line.length() > MAX_CHARS ? line.substring(0, MAX_CHARS) + "..." : line;
  }
}
