package dev.unpick.core.revocation;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The clock values of one change's revocations. An order has one for each partition, and all of its
 * names have the same, so each map is written once and then referred to by its number.
 */
final class SharedClocks {
  /** Several changes have the maps of one order, so a process keeps each only once. */
  private static final Map<Map<Integer, Long>, WeakReference<Map<Integer, Long>>> KNOWN =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final List<Map<Integer, Long>> numbered = new ArrayList<>();

  void write(Encoder out, Map<Integer, Long> clocks) {
    int number = numbered.lastIndexOf(clocks);
    if (number >= 0) {
      out.count(number);
    } else {
      out.count(numbered.size()).map(clocks, Encoder::count, Encoder::number);
      numbered.add(clocks);
    }
  }

  /** Before format 5 each map was written in full, without a number. */
  Map<Integer, Long> read(Decoder in, boolean hasNumber) {
    int number = hasNumber ? in.count() : numbered.size();
    if (number == numbered.size()) {
      Map<Integer, Long> read = new PartitionClocks(in.map(Decoder::count, Decoder::number));
      Map<Integer, Long> known = KNOWN.computeIfAbsent(read, WeakReference::new).get();
      numbered.add(known == null ? read : known);
    }
    return numbered.get(number);
  }
}
