package dev.unpick.model;

import java.util.Locale;

/** How constants are spelled for people and in the API. */
public final class Enums {
  private Enums() {}

  /** {@code NEEDS_APPROVAL} gives {@code needs-approval}. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
