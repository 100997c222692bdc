package dev.unpick.model;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** How people and their tools write true and false. */
public final class FlagWords {
  private static final Set<String> YES = Set.of("true", "t", "yes", "y", "1");
  private static final Set<String> NO = Set.of("false", "f", "no", "n", "0");

  private FlagWords() {}

  public static Optional<Boolean> parse(String text) {
    String word = text.strip().toLowerCase(Locale.ROOT);
    return YES.contains(word) || NO.contains(word)
        ? Optional.of(YES.contains(word))
        : Optional.empty();
  }
}
