package dev.unpick.model;

import java.math.BigDecimal;
import java.time.Duration;

/** The stated limits on what a client or a handler may ask for. */
public final class Limits {
  public static final int KEY_CHARS = 255;
  public static final int INPUT_CHARS = 256 * 1024;
  public static final int VALUE_CHARS = 256 * 1024;

  /** Of all values, inputs and payloads that one action writes, sends and answers. */
  public static final int OUTPUT_CHARS = 4 * 1024 * 1024;

  /**
   * Of the texts and bytes that one action overwrites or deletes, which its record keeps. Whatever
   * one action has written, in any script, another can replace.
   */
  public static final int REPLACED_BYTES = 3 * OUTPUT_CHARS;

  /** Of the texts and bytes that one action reads or looks up, which its record keeps too. */
  public static final int READ_BYTES = REPLACED_BYTES;

  /**
   * Of the texts and bytes that the rows which one action changes hold afterwards, and so of one
   * row. A row of ASCII with every field at its limit fits.
   */
  public static final int ROW_BYTES = 16 * 1024 * 1024;

  public static final int DECIMAL_DIGITS = 100;

  /** How far from zero a counter may be set, or be moved by a large add. */
  public static final long COUNTER = 1_000_000_000_000_000_000L;

  /**
   * Adds up to this size depend on nothing. It would take 80 billion of them to carry a counter
   * from {@link #COUNTER} to where 64 bits wrap.
   */
  public static final long UNCHECKED_ADD = 100_000_000;

  public static final int JSON_DEPTH = 32;
  public static final int RECEIPTS = 256;
  public static final int CONTEXT_OPERATIONS = 100_000;
  public static final int CALLS = 4096;
  public static final int LOOKUPS = 256;
  public static final int SCAN_ROWS = 10_000;

  /**
   * How deep a chain of calls that exist only in a replay may go unasked. Each decision to run it
   * on doubles that.
   */
  public static final int REPLAY_DEPTH = 32;

  /** From here on each call needs a decision, since positions grow with depth. */
  public static final int REPLAY_DEPTH_DOUBLED = 256;

  public static final Duration IDEMPOTENCY_LIFETIME = Duration.ofHours(24);
  public static final Duration RECEIPT_LIFETIME = Duration.ofHours(24);

  /**
   * How old a look-up's read point may be when its action commits. It bounds a notice's readers.
   */
  public static final long LOOKUP_AGE_MICROS = 3_000_000;

  /** How long calls wait for a handler that takes them. Then they fail, and await a decision. */
  public static final Duration CODE_PATIENCE = Duration.ofMinutes(15);

  private Limits() {}

  public static boolean isTooLong(BigDecimal number) {
    return number.precision() > DECIMAL_DIGITS || Math.abs((long) number.scale()) > DECIMAL_DIGITS;
  }

  /** Returns the key, or throws an {@link IllegalArgumentException} if no row can have it. */
  public static String checkRowKey(String key) {
    if (key.isEmpty() || key.charAt(0) == '/' || key.length() > KEY_CHARS) {
      throw new IllegalArgumentException(
          "A key has 1 to %d characters and does not start with /, unlike \"%.60s\""
              .formatted(KEY_CHARS, key));
    }
    return key;
  }
}
