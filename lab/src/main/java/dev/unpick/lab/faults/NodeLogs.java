package dev.unpick.lab.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the bugs that a node survived. It replaces a machine that throws, so no client sees them.
 */
final class NodeLogs {
  private static final int MOST_CHARS_SHOWN = 1000;
  private static final Pattern BUG =
      Pattern.compile(
          "the machine"
              + " failed|(NullPointer|IndexOutOfBounds|ClassCast|ConcurrentModification)Exception"
              + "|(OutOfMemory|StackOverflow|Assertion)Error"
              + "|error has occurred while processing the AOT cache");
  private static final Pattern DISK_FAULT = Pattern.compile("No space left|Corrupt\\w*Exception");

  private NodeLogs() {}

  /** On separate machines the folder is there only if somebody has copied it back. */
  static void judge(Path folder, Logbook logbook) throws IOException {
    if (Files.isDirectory(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.toList()) {
          judgeFile(file, logbook);
        }
      }
    }
  }

  private static void judgeFile(Path file, Logbook logbook) throws IOException {
    // A kill can cut a character in half.
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      lines
          .filter(BUG.asPredicate().and(DISK_FAULT.asPredicate().negate()))
          .map(line -> line.substring(0, Math.min(line.length(), MOST_CHARS_SHOWN)))
          .forEach(
              line ->
                  logbook.violation(Violation.INTERNAL_ERRORS, file.getFileName() + " " + line));
    }
  }
}
