package dev.unpick.core.outbox;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Marks the key of a send that left in a lost history, where it may have had another. The mark is a
 * part of the stored key, so it goes wherever a repair moves that. A void or a reversal names the
 * key, and so waits for a person to give it.
 */
final class PresumedKeys {
  private static final String MARK = "?";
  private static final Pattern KEY =
      Pattern.compile(
          "\\p{XDigit}{1,16}\\.\\d{1,5}-\\p{XDigit}{1,15}-\\p{XDigit}{1,16}\\.\\d{1,9}");

  private PresumedKeys() {}

  static boolean isPresumed(String key) {
    return key.startsWith(MARK);
  }

  static String plain(String key) {
    return isPresumed(key) ? key.substring(MARK.length()) : key;
  }

  static void presume(Entry entry, int number, String key) {
    put(entry, number, MARK + plain(key));
  }

  /** An attempt is about to leave under an operation's key, whatever left before. */
  static void use(Entry entry, int number) {
    String key = entry.inherited.get(number);
    if (key != null && isPresumed(key)) {
      put(entry, number, plain(key));
    }
  }

  /** The key that a person's input gives, or else the presumed one. */
  static String given(String input, String presumed) {
    String key = input.isEmpty() ? plain(presumed) : Results.parse(input).path("key").asText("");
    if (!KEY.matcher(key).matches()) {
      throw new Refusal(
          Problem.BAD_REQUEST,
          "Give the Idempotency-Key that the receiver has, as {\"key\": KEY} (--sent-key)");
    }
    return key;
  }

  /** The lost history has used the numbers up to that key's, and a receiver would drop a repeat. */
  static void learn(Entry entry, String heldKey) {
    put(entry, entry.heldOperation, heldKey);
    int number = Integer.parseInt(heldKey.substring(heldKey.lastIndexOf('.') + 1));
    entry.operations = Math.max(entry.operations, number + 1);
  }

  private static void put(Entry entry, int number, String key) {
    entry.inherited = new TreeMap<>(entry.inherited);
    entry.inherited.put(number, key);
  }
}
