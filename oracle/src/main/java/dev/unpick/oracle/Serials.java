package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.Arrays;
import java.util.List;

/** The serial numbers that the replay has met. */
final class Serials {
  private final Catalog catalog;

  /** A bit for each number, by sequence and block of 64. */
  private final SpillMap issued;

  /** The action that has each number that a repair has been at. */
  private final SpillMap holders;

  Serials(Catalog catalog, Scratch scratch) {
    this.catalog = catalog;
    issued = new SpillMap(scratch, scratch.tableBytes() / 2);
    holders = new SpillMap(scratch, scratch.tableBytes() / 2);
  }

  /** Whether each name has had one number, which no other name or action has. */
  boolean claim(Subject subject) {
    List<Run.Serial> serials = subject.serials();
    boolean unique =
        serials.size() < 2
            || serials.stream().map(s -> List.of(s.sequence(), s.name())).distinct().count()
                == serials.size();
    for (Run.Serial serial : serials) {
      String service = catalog.ofPartition(subject.partition()).name();
      long bit = 1L << (serial.number() % Long.SIZE);
      Encoder key =
          new Encoder().text(service).text(serial.sequence()).number(serial.number() / Long.SIZE);
      boolean isNew = (issued.addBits(key.toBytes(), bit) & bit) == 0;
      boolean isOwn = wasHeldBy(subject, key.number(serial.number()).text(serial.name()).toBytes());
      unique &= isNew || isOwn;
    }
    return unique;
  }

  /** A call that moves among its siblings is a new action with the old numbers. */
  private boolean wasHeldBy(Subject subject, byte[] serial) {
    Action action = subject.action();
    if (action.position().isLive() && subject.recorded().revisions().isEmpty()) {
      return false;
    }
    byte[] earlier = holders.get(serial);
    byte[] holder = Keys.of(action.random(""));
    holders.put(serial, holder);
    return Arrays.equals(earlier, holder);
  }
}
