package dev.unpick.lab.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.terminal.TerminalCommand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a run reports, by name and in order. It is right only if all its errors are zero. */
public final class Figures implements TerminalCommand.Judged {
  static final String UNSERVED = "unserved_writes";

  private final Map<String, Long> errors = new LinkedHashMap<>();
  private final Map<String, @Nullable Object> values = new LinkedHashMap<>();

  public Figures put(String name, @Nullable Object value) {
    values.put(name, value);
    return this;
  }

  /** Adds to a count that must be zero. */
  public Figures error(String name, long count) {
    errors.merge(name, count, Long::sum);
    return this;
  }

  /** Counts another run's errors as this one's too. */
  Figures withErrorsOf(Figures other) {
    other.errors.forEach(this::error);
    return this;
  }

  boolean isChecked() {
    return !errors.isEmpty();
  }

  public double number(String name) {
    return ((Number) Objects.requireNonNull(all().get(name), name)).doubleValue();
  }

  @Override
  public int exitCode() {
    return errors.values().stream().allMatch(count -> count == 0) ? 0 : 1;
  }

  /** A sentence on a thing such as "The repair". A write that was not served is no wrong answer. */
  public String verdict(String subject) {
    if (exitCode() == 0) {
      return subject + " is right.";
    }
    boolean isWrong =
        errors.entrySet().stream()
            .anyMatch(it -> it.getValue() != 0 && !it.getKey().equals(UNSERVED));
    return isWrong
        ? subject + " is WRONG."
        : "FAILED: the cluster did not serve %d of the live writes. The checks found nothing wrong."
            .formatted(errors.get(UNSERVED));
  }

  @JsonValue
  public Map<String, @Nullable Object> all() {
    var all = new LinkedHashMap<String, @Nullable Object>(errors);
    all.putAll(values);
    return all;
  }

  /** The times so far, on one line. */
  String timings() {
    return values.entrySet().stream()
        .filter(figure -> figure.getKey().matches(".*_m?s(_before|_during)?"))
        .map(figure -> figure.getKey() + " " + figure.getValue())
        .collect(Collectors.joining(", "));
  }

  /** One line for each error. */
  public String errorLines() {
    return lines(errors);
  }

  /** One line for each figure but the lists, which only JSON has. */
  public String lines() {
    return lines(all());
  }

  private static String lines(Map<String, ?> figures) {
    return figures.entrySet().stream()
        .filter(figure -> !(figure.getValue() instanceof List))
        .map(figure -> "  %-28s %s".formatted(figure.getKey(), figure.getValue()))
        .collect(Collectors.joining("\n"));
  }
}
