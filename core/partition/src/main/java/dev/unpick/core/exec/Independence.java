package dev.unpick.core.exec;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import java.util.List;

/** Which cited cells a run of one partition need not depend on, by what a release declares. */
public record Independence(Catalog release, int partition) {
  /** The cells of a cited row that are declared independent of all that a run did. */
  public long waived(Reads.Remote citation, Run run) {
    Service service = release.ofPartition(partition).service();
    boolean onlyWrites =
        !run.writes().isEmpty() && run.calls().isEmpty() && run.effects().isEmpty();
    int table = citation.row().table();
    if (!onlyWrites
        || service.independent().isEmpty()
        || table == RowRef.ANSWERS
        || !release.hasTable(citation.partition(), table)) {
      return 0;
    }
    long mask = 0;
    for (Field<?> read : release.ofPartition(citation.partition()).table(table).fields()) {
      if (run.writes().stream().allMatch(write -> isIndependent(service, read, write))) {
        mask |= Cells.bit(read.number());
      }
    }
    return mask;
  }

  /** The cells that a citation may have lost for its first run, and on which a replay depends. */
  public long unchecked(Reads.Remote citation, Run first, Run replay) {
    return replay.changesNothing()
        ? 0
        : waived(citation, first) & ~citation.mask() & ~waived(citation, replay);
  }

  /** A row without fields says something by being there, and nothing can be declared about that. */
  private static boolean isIndependent(Service service, Field<?> read, Write write) {
    List<Field<?>> written =
        service.tables().get(write.row().table()).fields().stream()
            .filter(field -> write.touches(field.number()))
            .toList();
    return !written.isEmpty()
        && written.stream().allMatch(field -> service.areIndependent(read, field));
  }
}
