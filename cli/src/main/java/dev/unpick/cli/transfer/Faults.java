package dev.unpick.cli.transfer;

import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/** Counts lines that have a problem, and keeps the first of them. Any thread may add. */
final class Faults {
  private static final int KEPT = 1000;
  private static final int SHOWN = 20;

  private final TreeMap<Long, RowFile.Fault> first = new TreeMap<>();
  private long count;

  synchronized void add(RowFile.Fault fault) {
    count++;
    first.put(fault.line(), fault);
    if (first.size() > KEPT) {
      first.pollLastEntry();
    }
  }

  synchronized long count() {
    return count;
  }

  synchronized List<RowFile.Fault> first() {
    return List.copyOf(first.values());
  }

  synchronized void print(Terminal terminal, Path file) {
    first.values().stream()
        .limit(SHOWN)
        .forEach(fault -> terminal.warn(file + " line " + fault.line() + ": " + fault.problem()));
    if (count > SHOWN) {
      terminal.warn("and " + Words.number(count - SHOWN) + " more");
    }
  }
}
