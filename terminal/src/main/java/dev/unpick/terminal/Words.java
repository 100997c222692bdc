package dev.unpick.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Numbers, times and values as an operator reads them. */
public final class Words {
  private static final int VALUE_CHARS = 100;
  private static final int NAMES_SHOWN = 6;

  private Words() {}

  public static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Such as {@code 1 action} or {@code 2,000 actions}. */
  public static String count(long count, String noun) {
    return number(count) + " " + noun + (count == 1 ? "" : "s");
  }

  /** In UTC, and in the form that {@code --since} takes. */
  public static String time(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  /** To the microsecond, which tells a request from the others of its batch. */
  public static String exactTime(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }

  public static String seconds(long micros) {
    return String.format(Locale.ROOT, "%.2f s", micros / 1e6);
  }

  /** As JSON, cut short if it is long. */
  public static String value(@Nullable JsonNode value) {
    return value == null ? "(absent)" : shorten(Json.write(value));
  }

  public static String shorten(String text) {
    return text.codePointCount(0, text.length()) <= VALUE_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, VALUE_CHARS - 3)) + "...";
  }

  /** The first few, and how many more there are. */
  public static String some(List<String> names) {
    return names.size() <= NAMES_SHOWN
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, NAMES_SHOWN))
            + " and "
            + (names.size() - NAMES_SHOWN)
            + " more";
  }

  /** One word of a command that somebody will paste into a shell. */
  public static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  /** Indents every line by two spaces. */
  public static String indent(String text) {
    return text.indent(2).stripTrailing();
  }
}
