package dev.unpick.attach.journal;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an update's statement shows and its images cannot.
 *
 * @param named the slots that it surely assigned, perhaps the values that they had
 * @param added those of them that it gave their own value, plus or minus a constant
 * @param blind it chose the row by its key alone, and returned nothing
 * @param perhaps the slots that it may have assigned the values that they had
 * @param formerKey for the insert that stands for a change of key, see {@link FormerKeys}. Or 0
 */
public record Intent(
    List<Integer> named,
    Map<Integer, Increment> added,
    boolean blind,
    List<Integer> perhaps,
    long formerKey) {
  static final Intent NONE = naming(List.of());

  Intent(List<Integer> named, Map<Integer, Increment> added, boolean blind, List<Integer> perhaps) {
    this(named, added, blind, perhaps, 0);
  }

  static Intent naming(List<Integer> slots) {
    return new Intent(slots, Map.of(), false, List.of());
  }

  static Intent moving(Layout table, Image from) {
    return new Intent(
        table.body().key(), Map.of(), false, List.of(), FormerKeys.hashOf(table.nameOf(from)));
  }

  void write(Encoder out) {
    out.list(named, Encoder::count).list(added.keySet(), Encoder::count);
    added.values().forEach(increment -> increment.write(out));
    out.flag(blind).list(perhaps, Encoder::count).number(formerKey);
  }

  static Intent read(Decoder in, int format) {
    List<Integer> named = in.list(Decoder::count);
    var added = new TreeMap<Integer, Increment>();
    for (int slot : in.list(Decoder::count)) {
      added.put(slot, format == 1 ? Increment.PLAIN : Increment.read(in));
    }
    return new Intent(
        named,
        added,
        in.flag(),
        format < 4 ? List.of() : in.list(Decoder::count),
        format < 5 ? 0 : in.number());
  }
}
