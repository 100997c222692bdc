package dev.unpick.oracle;

import static dev.unpick.oracle.Findings.Kind.CHANGED_OUTSIDE_CLOSURE;
import static dev.unpick.oracle.Findings.Kind.WRONG_CELL;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.function.Supplier;

/** The cells that affected actions wrote, which tells a wrong repair from one that strayed. */
final class Closure {

  private final Catalog catalog;
  private final Findings findings;
  private final SpillMap closureCells;

  Closure(Catalog catalog, Findings findings, Scratch scratch) {
    closureCells = new SpillMap(scratch, scratch.tableBytes());
    this.catalog = catalog;
    this.findings = findings;
  }

  void addIfAffected(Subject subject, Judgement right) {
    Revised recorded = subject.recorded();
    if (recorded.latest() == null && Runs.sameResults(recorded.current(), right.run())) {
      return;
    }
    var writes = new ArrayList<>(subject.action().run().writes());
    writes.addAll(right.run().writes());
    subject.earlier().revisions().forEach(revision -> writes.addAll(revision.run().writes()));
    for (Write write : writes) {
      closureCells.addBits(
          new PartitionRow(subject.partition(), write.row()).toBytes(),
          write.setMask() | write.addMask());
    }
  }

  /** Any thread may call it, once the replay has ended. */
  synchronized void wrongRow(int partition, RowRef row, Cells stored, Cells right) {
    long wrong = stored.differences(right);
    long outside = wrong & ~closureCells.bits(new PartitionRow(partition, row).toBytes());
    Supplier<String> example =
        () ->
            "%s %s holds %s, not %s"
                .formatted(
                    catalog.ofPartition(partition).table(row.table()), row.key(), stored, right);
    findings.add(WRONG_CELL, Long.bitCount(wrong), example);
    findings.add(CHANGED_OUTSIDE_CLOSURE, Long.bitCount(outside), example);
  }
}
