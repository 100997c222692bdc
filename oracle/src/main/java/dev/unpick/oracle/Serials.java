package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The serial numbers that the replay has met. */
final class Serials {
  /** Sixty-four numbers of one sequence. */
  private record SerialBlock(String service, String sequence, long block) {}

  private final Catalog catalog;
  private final Map<SerialBlock, Long> issuedSerials = new HashMap<>();
  private final Map<List<Object>, Long> replayedSerials = new HashMap<>();

  Serials(Catalog catalog) {
    this.catalog = catalog;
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
      var block = new SerialBlock(service, serial.sequence(), serial.number() / Long.SIZE);
      long bit = 1L << (serial.number() % Long.SIZE);
      long issued = issuedSerials.getOrDefault(block, 0L);
      // A call that moves among its siblings is a new action with the old numbers.
      Action action = subject.action();
      Long holder =
          action.position().isLive() && subject.recorded().revisions().isEmpty()
              ? null
              : replayedSerials.put(List.of(service, serial), action.random(""));
      unique &= (issued & bit) == 0 || Objects.equals(holder, action.random(""));
      issuedSerials.put(block, issued | bit);
    }
    return unique;
  }
}
