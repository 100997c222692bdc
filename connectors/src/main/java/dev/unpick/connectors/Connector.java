package dev.unpick.connectors;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;

/** The way to one receiver. Many threads call it at once, and each blocks until it knows. */
interface Connector extends AutoCloseable {
  int MAX_REASON_CHARS = 300;

  /** How many attempts may be under way at once. */
  int concurrency();

  /** Makes the request at most once. */
  Outcome carryOut(Attempt attempt) throws InterruptedException;

  @Override
  void close();

  /** A receiver's words, cut to one short line, since they are stored and shown to people. */
  static String reason(String words) {
    String line = words.replaceAll("[\\p{Cntrl}\\s]+", " ").strip();
    return line.length() > MAX_REASON_CHARS ? line.substring(0, MAX_REASON_CHARS) + "..." : line;
  }
}
