package dev.unpick.terminal;

import dev.unpick.model.Json;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * Where a command writes. Text for people goes to standard output, or to standard error when
 * standard output is kept for JSON. Any thread may use it.
 */
public final class Terminal implements AutoCloseable {
  private static final Duration LOGGED_PROGRESS_GAP = Duration.ofSeconds(2);
  private static final String ERASE_LINE = "\r\u001b[K";
  private static final int PROGRESS_COLUMNS = 79;
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean json;
  private final boolean interactive;
  private boolean progressShown;
  private String lastProgress = "";
  private long lastProgressNanos = System.nanoTime();

  public Terminal(PrintWriter out, PrintWriter err, boolean json, boolean interactive) {
    this.out = out;
    this.err = err;
    this.json = json;
    this.interactive = interactive;
  }

  public static Terminal of(CommandLine line, boolean json) {
    boolean interactive =
        Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    return new Terminal(line.getOut(), line.getErr(), json, interactive);
  }

  /** Prints lines. Control characters, which stored values may hold, cannot reach the terminal. */
  public synchronized void say(String text) {
    print(json ? err : out, printable(text));
  }

  /** Prints to standard error. */
  public synchronized void warn(String text) {
    print(err, printable(text));
  }

  /** Shows how far long work is: in place on a terminal, and every few seconds in a log. */
  public synchronized void progress(String text) {
    String line = printable(text);
    if (interactive) {
      // A line that wrapped could not be erased.
      err.print(ERASE_LINE + line.substring(0, Math.min(line.length(), PROGRESS_COLUMNS)));
      err.flush();
      progressShown = true;
    } else if (!line.equals(lastProgress)
        && System.nanoTime() - lastProgressNanos >= LOGGED_PROGRESS_GAP.toNanos()) {
      print(err, line);
      lastProgress = line;
      lastProgressNanos = System.nanoTime();
    }
  }

  /** Prints the command's result, if JSON was asked for. */
  public synchronized void result(Object result) {
    if (json) {
      print(out, Json.write(result));
    }
  }

  @Override
  public synchronized void close() {
    eraseProgress();
  }

  private void print(PrintWriter writer, String text) {
    eraseProgress();
    writer.println(text);
    writer.flush();
  }

  private void eraseProgress() {
    if (progressShown) {
      err.print(ERASE_LINE);
      err.flush();
      progressShown = false;
    }
  }

  private static String printable(String text) {
    return CONTROL.matcher(text).replaceAll("\uFFFD");
  }
}
