package dev.unpick.oracle;

import dev.unpick.model.Value;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Doubt.Cause;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.stream.Stream;

/** Says which actions must be asked about, since they bring back a row from before a field. */
record RestoredRows(World world, Rulings rulings, Deployed deployed) {
  /** A question needs a row that has come back. One from before a field needs a question. */
  Judgement weigh(Subject subject, Judgement replayed) {
    Revision latest = subject.recorded().latest();
    Doubt claimed = latest != null && latest.restoresIncompleteRow() ? latest.doubt() : null;
    if (claimed == null && latest != null && restoresOlderRow(subject, replayed.run())) {
      return new Judgement(
          replayed.run(),
          Cause.ROW_INCOMPLETE,
          false,
          replayed.wouldSucceed(),
          replayed.executed());
    }
    if (claimed == null || !bringsRowBack(subject, replayed.run())) {
      return replayed;
    }
    Orders.Standing orders = rulings.verdicts.about(subject);
    boolean kept = orders.keeps(claimed.seen());
    return new Judgement(
        replayed.run(), claimed.cause(), kept, replayed.wouldSucceed(), replayed.executed());
  }

  /** Whether it no longer deletes a row, or newly creates one, of a table that has grown since. */
  private boolean restoresOlderRow(Subject subject, Run run) {
    Run before = subject.earlier().standing().run();
    Rows rows = world.rows(subject.partition());
    return Stream.concat(before.writes().stream(), run.writes().stream())
        .map(Write::row)
        .filter(row -> deployed.hasGrownSince(subject, row.table()))
        .anyMatch(
            row -> {
              Write was = before.write(row);
              Write is = run.write(row);
              boolean there = rows.get(row).exists();
              return there
                  ? was != null
                      && was.isWholeRow()
                      && !was.values().exists()
                      && (is == null || !is.isWholeRow())
                  : was == null
                      && is != null
                      && is.values().exists()
                      && !Value.Flag.TRUE.equals(before.reads().cell(row, 0));
            });
  }

  private static boolean bringsRowBack(Subject subject, Run run) {
    var earlier = new ArrayList<>(subject.action().run().writes());
    subject.earlier().revisions().forEach(revision -> earlier.addAll(revision.run().writes()));
    return run.writes().stream().anyMatch(write -> write.values().exists())
        || earlier.stream().anyMatch(write -> write.isWholeRow() && !write.values().exists());
  }
}
