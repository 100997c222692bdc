package dev.unpick.cli.transfer;

import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every file that a user hands in: rows, amendments, keys and holdings. It refuses a line
 * whose cells could belong to other columns than they seem to.
 */
final class RecordFile {
  private static final String MARK = "\uFEFF";

  /** What one kind of file means. An {@link IllegalArgumentException} is a fault of that line. */
  interface Meaning {
    /**
     * Takes the first record of CSV.
     *
     * @return false if that is no header, but a record like the others
     */
    boolean header(List<String> names);

    /** Whether a later record could be the header of another file that was joined to this one. */
    default boolean couldBeHeader(List<String> names, List<String> cells) {
      return Columns.shareAName(names, cells);
    }

    /** Takes a record of CSV, which has a cell for each of the header's. */
    void record(List<String> cells, long line);

    /** Takes a line of a file that is not CSV. */
    void line(String text, long line);

    /** Returns whether the reading goes on after a faulty line. */
    default boolean goesOnAfter(IllegalArgumentException fault, long line) {
      return false;
    }
  }

  private final Path path;
  private final FileFormat format;
  private final TextOptions saved;
  private @Nullable List<String> first;
  private boolean hasHeader;

  RecordFile(Path path, @Nullable FileFormat format, TextOptions saved) {
    this.path = path;
    this.format = format == null ? FileFormat.of(path) : format;
    this.saved = saved;
  }

  Path path() {
    return path;
  }

  String delimiter() {
    return saved.delimiterOf(path);
  }

  FileFormat format() {
    return format;
  }

  void read(Meaning meaning) throws IOException {
    read(1, meaning);
  }

  /** Visits every line from that one on that is not blank. */
  void read(long firstLine, Meaning meaning) throws IOException {
    first = null;
    try (var text = new TextFile(path, saved.encoding)) {
      text.skipTo(firstLine);
      switch (format) {
        case CSV -> text.forEachRecord(delimiter(), (cells, line) -> take(cells, line, meaning));
        case JSONL -> text.forEachLine((it, line) -> attempt(meaning::line, it, line, meaning));
      }
    } catch (CharacterCodingException e) {
      throw saved.misencoded(path, e);
    }
  }

  /** For a fault that only a whole file shows. */
  CommandFailure failure(long line, @Nullable String problem) {
    return new CommandFailure("%s line %d: %s".formatted(path, line, problem));
  }

  private void take(List<String> cells, long line, Meaning meaning) {
    if (first == null) {
      first = cells;
      try {
        hasHeader = meaning.header(cells);
      } catch (IllegalArgumentException e) {
        throw failure(line, e.getMessage());
      }
      if (hasHeader) {
        return;
      }
    }
    List<String> names = first;
    attempt(
        (it, _) -> {
          refuseAnotherHeader(names, it, line, meaning);
          meaning.record(fitted(names, it), line);
        },
        cells,
        line,
        meaning);
  }

  private <T> void attempt(ObjLongConsumer<T> reading, T content, long line, Meaning meaning) {
    try {
      reading.accept(content, line);
    } catch (IllegalArgumentException e) {
      if (!meaning.goesOnAfter(e, line)) {
        throw failure(line, e.getMessage());
      }
    }
  }

  /** Skipping another header would not do, since the records after it may go by either. */
  private void refuseAnotherHeader(
      List<String> names, List<String> cells, long line, Meaning meaning) {
    var mark = new String(MARK.getBytes(StandardCharsets.UTF_8), saved.encoding);
    if (cells.getFirst().startsWith(mark) && !mark.equals(MARK)) {
      throw new CommandFailure(
          "%s line %d starts with the byte order mark of UTF-8. Give that part by itself, with no --encoding"
              .formatted(path, line));
    }
    if (hasHeader && !saved.oneHeader && meaning.couldBeHeader(names, withoutMark(cells))) {
      if (!Columns.areSame(names, withoutMark(cells))) {
        throw new CommandFailure(
            "%s line %d looks like another header. If it is, give each part by itself. If it is a row, give --one-header"
                .formatted(path, line));
      }
      throw new IllegalArgumentException("it repeats the header");
    }
    if (cells.getFirst().startsWith(MARK)) {
      throw new IllegalArgumentException(
          "it starts with a byte order mark, as the header of a second file would");
    }
  }

  /** The parser leaves the quotes of a name that follows a mark. */
  private static List<String> withoutMark(List<String> cells) {
    return cells.stream()
        .map(it -> it.startsWith(MARK) ? it.substring(1).replace("\"", "") : it)
        .toList();
  }

  /** A separator without quotes moves the later cells, even if the last of them is empty. */
  private List<String> fitted(List<String> names, List<String> cells) {
    int named = names.size();
    while (hasHeader && names.get(named - 1).isBlank()) {
      named--;
    }
    if (hasHeader && cells.size() < named) {
      throw new IllegalArgumentException("it ends before the column " + names.get(cells.size()));
    }
    for (int place = named; place < cells.size(); place++) {
      requireBlank(cells, place);
    }
    if (cells.size() < named || cells.size() > names.size()) {
      throw new IllegalArgumentException(
          "it has %d columns, and the first line %d. Put quotes around a value with a separator in it"
              .formatted(cells.size(), names.size()));
    }
    return cells.size() == names.size()
        ? cells
        : Stream.concat(
                cells.stream(), Collections.nCopies(names.size() - cells.size(), "").stream())
            .toList();
  }

  /** For a cell whose column has no name. */
  static void requireBlank(List<String> cells, int place) {
    if (!cells.get(place).isBlank()) {
      throw new IllegalArgumentException(
          "column %d has the value \"%s\", but no name"
              .formatted(place + 1, Words.shorten(cells.get(place))));
    }
  }
}
