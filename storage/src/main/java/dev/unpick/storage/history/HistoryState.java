package dev.unpick.storage.history;

import dev.unpick.model.store.Slicing;
import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A history as a checkpoint describes it. Files are listed oldest first. */
public record HistoryState(
    long recordCount,
    long lastClock,
    long expireBefore,
    Slicing slicing,
    List<Part> segments,
    List<Part> runs) {
  public static final HistoryState EMPTY =
      new HistoryState(0, -1, 0, Slicing.FIRST, List.of(), List.of());

  public static HistoryState read(Decoder in, boolean sliced) {
    return new HistoryState(
        in.number(),
        in.number(),
        in.number(),
        sliced ? new Slicing(in.number(), in.number()) : Slicing.FIRST,
        readParts(in, sliced),
        readParts(in, sliced));
  }

  public void write(Encoder out) {
    out.number(recordCount);
    out.number(lastClock);
    out.number(expireBefore);
    out.number(slicing.sliceMicros());
    out.number(slicing.closeBefore());
    for (List<Part> parts : List.of(segments, runs)) {
      out.number(parts.size());
      parts.forEach(part -> part.write(out));
    }
  }

  public List<String> fileNames() {
    return Stream.concat(segments.stream(), runs.stream()).map(Part::name).toList();
  }

  /** Without the files that have expired whole. */
  public HistoryState unexpired() {
    Predicate<Part> expired = part -> part.lastClock() < expireBefore;
    return with(
        segments.stream().dropWhile(expired).toList(), runs.stream().dropWhile(expired).toList());
  }

  HistoryState with(List<Part> otherSegments, List<Part> otherRuns) {
    return new HistoryState(
        recordCount, lastClock, expireBefore, slicing, otherSegments, otherRuns);
  }

  /** The slice of the last record, if that has yet to expire. */
  Slice lastSlice() {
    return segments.isEmpty() ? Slice.NONE : new Slice(segments.getLast().slice().end(), false);
  }

  /** The last clock of the oldest segment, which is deleted once that has expired. */
  public long firstExpiry() {
    return segments.isEmpty() ? Long.MAX_VALUE : segments.getFirst().lastClock();
  }

  private static List<Part> readParts(Decoder in, boolean sliced) {
    var parts = new ArrayList<Part>();
    for (int left = in.count(); left > 0; left--) {
      parts.add(Part.read(in, sliced));
    }
    return parts;
  }
}
