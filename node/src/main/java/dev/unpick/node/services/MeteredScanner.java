package dev.unpick.node.services;

import java.util.Scanner;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a service's code calls in place of the methods of a {@link Scanner} that take a pattern. A
 * scanner matches in a buffer of its own, so each match is first rehearsed on metered text.
 */
public final class MeteredScanner {
  private static final int FIRST_WINDOW = 64;
  private static final Pattern TOKEN = Pattern.compile("(?s).*");

  private MeteredScanner() {}

  public static boolean hasNext(Scanner scanner, Pattern pattern) {
    rehearseToken(scanner, pattern);
    return scanner.hasNext(pattern);
  }

  public static boolean hasNext(Scanner scanner, String pattern) {
    return hasNext(scanner, Pattern.compile(pattern));
  }

  public static String next(Scanner scanner, Pattern pattern) {
    rehearseToken(scanner, pattern);
    return scanner.next(pattern);
  }

  public static String next(Scanner scanner, String pattern) {
    return next(scanner, Pattern.compile(pattern));
  }

  public static @Nullable String findInLine(Scanner scanner, Pattern pattern) {
    rehearse(scanner, ".", Integer.MAX_VALUE, pattern, Matcher::find);
    return scanner.findInLine(pattern);
  }

  public static @Nullable String findInLine(Scanner scanner, String pattern) {
    return findInLine(scanner, Pattern.compile(pattern));
  }

  public static @Nullable String findWithinHorizon(Scanner scanner, Pattern pattern, int horizon) {
    rehearse(scanner, "(?s:.)", horizon > 0 ? horizon : Integer.MAX_VALUE, pattern, Matcher::find);
    return scanner.findWithinHorizon(pattern, horizon);
  }

  public static @Nullable String findWithinHorizon(Scanner scanner, String pattern, int horizon) {
    return findWithinHorizon(scanner, Pattern.compile(pattern), horizon);
  }

  public static Scanner skip(Scanner scanner, Pattern pattern) {
    rehearse(scanner, "(?s:.)", Integer.MAX_VALUE, pattern, Matcher::lookingAt);
    return scanner.skip(pattern);
  }

  public static Scanner skip(Scanner scanner, String pattern) {
    return skip(scanner, Pattern.compile(pattern));
  }

  public static Stream<MatchResult> findAll(Scanner scanner, Pattern pattern) {
    rehearseAll(scanner, pattern);
    return scanner.findAll(pattern);
  }

  public static Stream<MatchResult> findAll(Scanner scanner, String pattern) {
    return findAll(scanner, Pattern.compile(pattern));
  }

  public static Scanner useDelimiter(Scanner scanner, Pattern pattern) {
    rehearseAll(scanner, pattern);
    return scanner.useDelimiter(pattern);
  }

  public static Scanner useDelimiter(Scanner scanner, String pattern) {
    // One character cannot backtrack.
    return pattern.length() == 1
        ? scanner.useDelimiter(pattern)
        : useDelimiter(scanner, Pattern.compile(pattern));
  }

  private static void rehearseToken(Scanner scanner, Pattern pattern) {
    if (scanner.hasNext(TOKEN)) {
      var _ = MeteredJdk.matcher(pattern, scanner.match().group()).matches();
    }
  }

  private static void rehearseAll(Scanner scanner, Pattern pattern) {
    Matcher matcher = MeteredJdk.matcher(pattern, peek(scanner, "(?s:.)", Integer.MAX_VALUE));
    while (matcher.find()) {
      Fuel.current().spend();
    }
  }

  /** The window doubles while more text could change the result, so a short match stays cheap. */
  @SuppressWarnings("JdkObsolete") // It asks what a scanner asks: whether to read on.
  private static void rehearse(
      Scanner scanner, String character, int most, Pattern pattern, Predicate<Matcher> match) {
    for (long window = FIRST_WINDOW; ; window *= 2) {
      String text = peek(scanner, character, (int) Math.min(window, most));
      Matcher matcher = MeteredJdk.matcher(pattern, text);
      var _ = match.test(matcher);
      if (!matcher.hitEnd() || text.length() < window) {
        return;
      }
    }
  }

  /** Up to so many characters of a class, which the scanner does not pass. */
  private static String peek(Scanner scanner, String character, int most) {
    String ahead = "(?=(" + character + "{0," + most + "}+))";
    return scanner.findWithinHorizon(ahead, 0) == null ? "" : scanner.match().group(1);
  }
}
