package dev.unpick.terminal;

import dev.unpick.model.Limits;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;

/**
 * Refuses a line of a user's file before it fills the heap. Whoever parses the text says where each
 * line or CSV record begins. Buffers lie in between, so the count is rough.
 */
public final class LineLimit extends Reader {
  /** A row with every field at its limit fits. */
  private static final int CHARS = Limits.ROW_BYTES;

  /** A parser makes an object for each, however short. */
  private static final int SEPARATORS = 1 << 20;

  private final Path file;
  private final Reader source;
  private long line = 1;
  private char separator = ',';
  private int chars;
  private int separators;

  public LineLimit(Path file, Reader source) {
    this.file = file;
    this.source = source;
  }

  public void separatedBy(char other) {
    separator = other;
  }

  public void begin(long next) {
    line = next;
    chars = 0;
    separators = 0;
  }

  /** The number of the one that has last begun. */
  public long line() {
    return line;
  }

  @Override
  public int read(char[] into, int offset, int most) throws IOException {
    if (chars > CHARS || separators > SEPARATORS) {
      String limit =
          chars > CHARS ? Words.count(CHARS, "character") : Words.count(SEPARATORS, "separator");
      throw new CommandFailure(
          "%s line %d has over %s. Look for a quote that is not closed, or for missing line ends"
              .formatted(file, line, limit));
    }
    int count = source.read(into, offset, most);
    for (int index = 0; index < count; index++) {
      chars++;
      separators += into[offset + index] == separator ? 1 : 0;
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
