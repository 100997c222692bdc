package dev.unpick.core.history;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * How far one switch moves a counter at each time: 0 at first, and then by steps. Any thread may
 * build one.
 */
public final class CounterShift {
  private final int cell;
  private final int pageSteps;
  private final List<Long> starts = new ArrayList<>(1);
  private final List<Encoder> pages = new ArrayList<>(1);
  private int steps;
  private long lastClock;
  private long lastShift;

  public CounterShift(int cell, int pageSteps) {
    this.cell = cell;
    this.pageSteps = pageSteps;
  }

  /** The live actions from a clock value on find it moved by this much. Clock values never fall. */
  public void from(long clock, long shift) {
    if (steps++ % pageSteps == 0) {
      starts.add(clock);
      pages.add(new Encoder(16));
      lastClock = clock;
      lastShift = 0;
    }
    pages.getLast().number(clock - lastClock).signed(shift - lastShift);
    lastClock = clock;
    lastShift = shift;
  }

  /** The shift at a clock value, in the last page that starts at or before it. */
  static long at(long clock, long start, byte[] page) {
    var in = new Decoder(page);
    long shift = 0;
    for (long next = start; in.hasMore() && (next += in.number()) <= clock; ) {
      shift += in.signed();
    }
    return shift;
  }

  int cell() {
    return cell;
  }

  List<Long> starts() {
    return starts;
  }

  List<byte[]> pages() {
    return pages.stream().map(Encoder::toBytes).toList();
  }

  public long bytes() {
    return pages.stream().mapToLong(Encoder::size).sum();
  }
}
