package dev.unpick.model.api;

import java.util.regex.Pattern;

/** The standard header writes a key as a quoted string (RFC 8941), and many clients do not. */
public final class IdempotencyKeys {
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\"\\\\])");

  private IdempotencyKeys() {}

  public static String unquoted(String key) {
    return key.length() > 2 && key.startsWith("\"") && key.endsWith("\"")
        ? ESCAPE.matcher(key.substring(1, key.length() - 1)).replaceAll("$1")
        : key;
  }
}
