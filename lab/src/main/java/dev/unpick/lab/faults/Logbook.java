package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Figures;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/** What was done to the cluster and what it got wrong, with times to set beside the nodes' logs. */
final class Logbook implements AutoCloseable {
  private static final int MAX_SHOWN_OF_A_KIND = 5;

  private final PrintWriter file;
  private final Consumer<String> warnings;
  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);

  Logbook(Writer file, Consumer<String> warnings) {
    this.file = new PrintWriter(file, true);
    this.warnings = warnings;
  }

  void note(String event) {
    file.println(Instant.now() + " " + event);
  }

  synchronized void violation(Violation kind, String evidence) {
    String line = kind.field() + ": " + evidence;
    note("VIOLATION " + line);
    if (counts.merge(kind, 1L, Long::sum) <= MAX_SHOWN_OF_A_KIND) {
      warnings.accept(line);
    }
  }

  synchronized long count(Violation kind) {
    return counts.getOrDefault(kind, 0L);
  }

  void report(Figures figures) {
    for (Violation kind : Violation.values()) {
      figures.error(kind.field(), count(kind));
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
