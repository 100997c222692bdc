package dev.unpick.storage.history;

import dev.unpick.storage.file.Decoder;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The records of one stretch of clock values. */
final class Segment extends HistoryFile {
  Segment(Path folder, Part part) {
    super(folder, part);
  }

  /** Joins neighbours that share a dictionary, without decompressing them. */
  static Part merge(Path folder, List<Segment> inputs) {
    try (var writer = new SegmentWriter(folder)) {
      byte[] dictionary = {};
      for (Segment input : inputs) {
        try (var reader = new SegmentReader(input.readThrough())) {
          dictionary = reader.dictionary;
          reader.visitBlocks(
              reader.root,
              0,
              (firstClock, pointer) -> {
                Decoder stored = reader.stored(pointer);
                writer.addBlock(firstClock, stored.array(), stored.position(), stored.remaining());
                return true;
              });
        }
      }
      Part last = inputs.getLast().part;
      return writer.finish(last.lastClock(), dictionary, last.family(), last.slice());
    }
  }

  /** Reads only the blocks that are wanted. */
  void visitBlocks(BooleanSupplier wantsNext, Consumer<RecordBlock> visitor) {
    try (var reader = new SegmentReader(readThrough())) {
      reader.visitBlocks(
          reader.root,
          0,
          (firstClock, pointer) -> {
            if (wantsNext.getAsBoolean()) {
              visitor.accept(reader.block(firstClock, pointer));
            }
            return true;
          });
    }
  }

  /** Reads one record, without keeping the file open. */
  byte @Nullable [] readOne(long clock) {
    try (var opened = new SegmentReader(readThrough())) {
      return opened.blockOf(clock).record(clock);
    }
  }

  /**
   * Writes a segment of the records above a clock value that is within this one, and not its last.
   */
  Part after(Path folder, long clock) {
    try (var whole = new SegmentReader(readThrough());
        var compressor = new BlockCompressor(whole.dictionary, BlockCompressor.OPEN_LEVEL);
        var writer = new SegmentWriter(folder)) {

      whole.visitBlocks(
          whole.root,
          clock,
          (blockClock, pointer) -> {
            if (blockClock > clock) {
              Decoder stored = whole.stored(pointer);
              writer.addBlock(blockClock, stored.array(), stored.position(), stored.remaining());
            } else {
              RecordBlock rest = whole.block(blockClock, pointer).after(clock);
              if (rest != null) {
                compressor.add(rest, writer);
              }
            }
            return true;
          });
      return writer.finish(part.lastClock(), whole.dictionary, part.family(), part.slice());
    }
  }
}
