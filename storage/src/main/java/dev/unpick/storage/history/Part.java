package dev.unpick.storage.history;

import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.Encoder;

/**
 * What is known about a history file without opening it.
 *
 * @param family only neighbours of one family are merged: segments must share their dictionary
 */
public record Part(
    String name, long bytes, long firstClock, long lastClock, long family, Slice slice) {
  static Part read(Decoder in, boolean sliced) {
    return new Part(
        in.text(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        sliced ? new Slice(in.number(), in.count() != 0) : Slice.NONE);
  }

  void write(Encoder out) {
    out.text(name);
    out.number(bytes);
    out.number(firstClock);
    out.number(lastClock);
    out.number(family);
    out.number(slice.end());
    out.number(slice.closed() ? 1 : 0);
  }

  Part inFamily(long other) {
    return new Part(name, bytes, firstClock, lastClock, other, slice);
  }
}
