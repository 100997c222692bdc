package dev.unpick.node.services;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a service's code calls in place of the JDK methods that could hold its partition without
 * spending {@link Fuel}. Each has the name of the method that it replaces, and takes that method's
 * receiver, if it has one, first.
 */
public final class MeteredJdk {
  /**
   * A few passes over the longest input fit into a handler's budget, and a quadratic match does
   * not.
   */
  private static final int READS_PER_STEP = 16;

  private static final int READS_PER_DEPTH_CHECK = 8192;
  private static final int MATCH_DEPTH = 50_000;

  private MeteredJdk() {}

  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(new MeteredText(text));
  }

  public static Matcher reset(Matcher matcher, CharSequence text) {
    return matcher.reset(new MeteredText(text));
  }

  public static Predicate<String> asPredicate(Pattern pattern) {
    return text -> matcher(pattern, text).find();
  }

  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return text -> matcher(pattern, text).matches();
  }

  public static Stream<String> splitAsStream(Pattern pattern, CharSequence text) {
    return pattern.splitAsStream(new MeteredText(text));
  }

  public static String[] splitWithDelimiters(Pattern pattern, CharSequence text, int limit) {
    return pattern.splitWithDelimiters(new MeteredText(text), limit);
  }

  public static String[] splitWithDelimiters(String text, String regex, int limit) {
    return splitWithDelimiters(Pattern.compile(regex), text, limit);
  }

  public static boolean matches(String regex, CharSequence text) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  public static boolean matches(String text, String regex) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceAll(replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceFirst(replacement);
  }

  public static String[] split(Pattern pattern, CharSequence text) {
    return split(pattern, text, 0);
  }

  public static String[] split(Pattern pattern, CharSequence text, int limit) {
    return pattern.split(new MeteredText(text), limit);
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    // One character cannot backtrack, and the JDK splits on it without compiling a pattern.
    return regex.length() == 1
        ? text.split(regex, limit)
        : split(Pattern.compile(regex), text, limit);
  }

  @SuppressWarnings("DoNotCallSuggester") // Rewritten code does call it.
  public static void sleep(long millis) {
    throw new UnsupportedOperationException(
        "A service's code may not sleep, since its whole partition would wait");
  }

  public static void sleep(long millis, int nanos) {
    sleep(millis);
  }

  public static void sleep(Duration duration) {
    sleep(0);
  }

  public static void sleep(TimeUnit unit, long count) {
    sleep(0);
  }

  public static <T> T join(CompletableFuture<T> future) {
    Waits.awaitQuietly(future::get);
    return future.isDone() ? future.join() : join(future);
  }

  public static URLConnection openConnection(URL url) throws IOException {
    return local(url).openConnection();
  }

  public static URLConnection openConnection(URL url, Proxy proxy) throws IOException {
    return local(url).openConnection(proxy);
  }

  public static InputStream openStream(URL url) throws IOException {
    return local(url).openStream();
  }

  /** Comes before each call that reaches the network or starts a process, which no alarm ends. */
  @SuppressWarnings("DoNotCallSuggester") // Rewritten code does call it.
  public static void refuse(String what) {
    throw new UnsupportedOperationException(
        "A service's code may not use "
            + what
            + ", since its whole partition would wait. Request an outside effect");
  }

  /** Libraries read their own resources through URLs. */
  private static URL local(URL url) {
    if (!url.toString().matches("(?s)(jar:)?(file|jrt):.*")) {
      refuse("the network");
    }
    return url;
  }

  /** Charges for being read, which a pattern that backtracks does without end. */
  private static final class MeteredText implements CharSequence {
    private final CharSequence text;
    private int reads;

    MeteredText(CharSequence text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++reads % READS_PER_STEP == 0) {
        Fuel.current().spend();
      }
      if (reads % READS_PER_DEPTH_CHECK == 0) {
        checkDepth(Fuel.current());
      }
      return text.charAt(index);
    }

    /** A repeated group takes a few frames each time. Their number, unlike their size, is fixed. */
    private static void checkDepth(Fuel fuel) {
      long depth =
          StackWalker.getInstance()
              .walk(
                  frames ->
                      frames
                          .dropWhile(frame -> !isMatching(frame))
                          .takeWhile(MeteredText::isMatching)
                          .count());
      if (depth > MATCH_DEPTH) {
        throw fuel.stop("nesting " + MATCH_DEPTH + " calls in a regular expression");
      }
      for (long frame = 0; frame < depth; frame++) {
        fuel.spend();
      }
    }

    private static boolean isMatching(StackWalker.StackFrame frame) {
      return frame.getClassName().startsWith("java.util.regex.");
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }
}
