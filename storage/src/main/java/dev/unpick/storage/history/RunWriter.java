package dev.unpick.storage.history;

import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.FrameWriter;
import dev.unpick.storage.file.Frames;
import dev.unpick.storage.file.Hashing;
import dev.unpick.storage.file.SummedNames;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Writes an index run in the {@link RunLayout}, in constant memory. */
final class RunWriter {
  private static final double PAGE_FILL = 0.85;
  private static final int FILTER_BITS_PER_TERM = 10;

  /** Keys are uniform, so the first few thousand terms tell the size of all within about 2%. */
  private static final int SAMPLE_TERMS = 4096;

  /** A typical pointer, for sizing trees without storing them. */
  private static final long SAMPLE_POINTER = Frames.pointer(1 << 24, 128);

  private final RunLayout layout;
  private final FrameWriter file;
  private final FrameWriter.Region pages;
  private final FrameWriter.Region filter;
  private final Encoder page = new Encoder();
  private final Encoder filterFrame = new Encoder();
  private int pageNumber;
  private int wordNumber;
  private long word;

  private RunWriter(FrameWriter file, RunLayout layout) {
    this.layout = layout;
    this.file = file;
    this.pages = file.regionAt(0);
    this.filter = file.regionAt(layout.filterOffset(0));
    page.padTo(RunLayout.PAGE_HEADER);
  }

  /** Writes the postings at or above {@code expireBefore}. The terms are walked more than once. */
  static Part write(
      Path folder,
      Supplier<TermCursor> terms,
      long firstClock,
      long lastClock,
      Slice slice,
      long expireBefore) {
    Path draft = folder.resolve(Folders.uniqueName(".index"));
    RunLayout layout = estimate(terms.get(), firstClock, expireBefore);
    while (true) {
      try (var file = new FrameWriter(draft)) {
        long bytes = new RunWriter(file, layout).fill(terms.get(), firstClock, expireBefore);
        if (bytes > 0) {
          return new Part(SummedNames.seal(draft), bytes, firstClock, lastClock, 0, slice);
        }
      }
      layout = new RunLayout(layout.homePages() * 5 / 4 + 1, layout.filterWords());
    }
  }

  private static RunLayout estimate(TermCursor cursor, long firstClock, long expireBefore) {
    var encoder = new TermEncoder(new NodeCodec(firstClock), _ -> SAMPLE_POINTER, expireBefore);
    long terms = 0;
    long bytes = 0;
    long key = cursor.advance();
    for (; key != TermCursor.END && terms < SAMPLE_TERMS; key = cursor.advance()) {
      int size = encoder.take(cursor);
      terms += Integer.signum(size);
      bytes += size;
    }
    double scale = key == TermCursor.END ? 1 : Math.scalb(1.0, 8 * TermCursor.KEY_BYTES) / key;
    return new RunLayout(
        (int) (scale * bytes / (PAGE_FILL * RunLayout.PAGE_PAYLOAD)) + 1,
        (int) (scale * terms * FILTER_BITS_PER_TERM / Long.SIZE) + 1);
  }

  /** Returns the size of the file, or 0 if the terms do not fit the pages. */
  private long fill(TermCursor cursor, long firstClock, long expireBefore) {
    var codec = new NodeCodec(firstClock);
    FrameWriter.Region nodes = file.regionAt(layout.filterOffset(layout.filterWords()));
    var encoder = new TermEncoder(codec, nodes::append, expireBefore);
    for (long key = cursor.advance(); key != TermCursor.END; key = cursor.advance()) {
      int size = encoder.take(cursor);
      if (size == 0) {
        continue;
      }
      endPagesBefore(layout.homeOf(key));
      if (page.size() + size > RunLayout.PAGE_PAYLOAD) {
        endPage(RunLayout.SPILLS);
        if (pageNumber == layout.pages()) {
          return 0;
        }
      }
      encoder.writeTo(page, key);
      long hash = TermCursor.hashOf(key);
      endWordsBefore(Hashing.place(hash, layout.filterWords()));
      word |= Hashing.filterBits(hash);
    }
    endPagesBefore(layout.pages());
    endWordsBefore(layout.filterWords());
    pages.flush();
    filter.flush();
    var footer = new Encoder();
    layout.write(footer);
    codec.write(footer);
    return file.finish(nodes, footer, Frames.Kind.INDEX_RUN);
  }

  private void endPagesBefore(int number) {
    while (pageNumber < number) {
      endPage(0);
    }
  }

  private void endPage(int flags) {
    int header = page.size() | flags;
    page.padTo(RunLayout.PAGE_PAYLOAD);
    page.array()[0] = (byte) header;
    page.array()[1] = (byte) (header >>> 8);
    pages.append(page);
    page.clear();
    page.padTo(RunLayout.PAGE_HEADER);
    pageNumber++;
  }

  private void endWordsBefore(int number) {
    while (wordNumber < number) {
      filterFrame.fixed(word, Long.BYTES);
      word = 0;
      wordNumber++;
      if (wordNumber % RunLayout.FILTER_FRAME_WORDS == 0 || wordNumber == layout.filterWords()) {
        filter.append(filterFrame);
        filterFrame.clear();
      }
    }
  }
}
