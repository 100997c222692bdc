package dev.unpick.verify;

import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.setup.CellComparison;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Verifier;
import dev.unpick.core.live.Reported;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.postgres.Sql;
import dev.unpick.verify.rules.RuleAudit;
import java.sql.SQLException;

/**
 * What an attached database's rows showed. They must be as its journal left them, and the journal
 * must have had the copy's cells at the copy's moment. So the application need not pause. What its
 * rules did is worked out afresh.
 */
public record DatabaseCheck(int partition, Verifier.Result result) {
  public static DatabaseCheck of(ClusterCopy copy, Sql sql) throws SQLException {
    Installation installed = Installation.find(sql);
    if (installed == null) {
      throw new VerifyException("The database is not attached");
    }
    for (int partition = 1; partition <= copy.partitions().size(); partition++) {
      Store store = copy.partitions().get(partition - 1);
      Sync.Mark last = Reported.lastOf(installed.journal(), store);
      if (last == null) {
        continue;
      }
      installed.requireCurrentFormat();
      var journal = new Journal(sql, new Layouts(sql));
      if (journal.hasLost(last) || journal.first() > last.number() + 1) {
        throw new VerifyException(
            "The journal of %s lacks transactions that the cluster had at %s"
                .formatted(installed.service(), copy.time()));
      }
      var cells = new CellComparison(last.number(), row -> page(store, row));
      Verifier.Audit rules =
          (agrees, faults) -> {
            // While a repair publishes, a sum and its rows may be from either side of it.
            if (copy.publishing().isEmpty()) {
              RuleAudit.run(sql, installed.journal(), store, last.number(), agrees, faults);
            }
          };
      return new DatabaseCheck(partition, Verifier.verify(sql, cells, rules));
    }
    throw new VerifyException(
        "At %s the cluster did not record this installation of %s"
            .formatted(copy.time(), installed.service()));
  }

  private static Cells page(Store store, RowRef row) {
    byte[] stored = store.get(Spaces.ROWS, Keys.of(row));
    return stored == null ? Cells.EMPTY : Codec.CELLS.decode(stored);
  }
}
