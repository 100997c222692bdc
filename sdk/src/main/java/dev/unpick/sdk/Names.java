package dev.unpick.sdk;

import java.util.regex.Pattern;

/** The one rule for the names of services, tables, fields, handlers and kinds of effect. */
final class Names {
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,62}");

  private Names() {}

  static String check(String what, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "The %s name \"%s\" must start with a letter and have at most 63 letters, digits, _ or -"
              .formatted(what, name));
    }
    return name;
  }
}
