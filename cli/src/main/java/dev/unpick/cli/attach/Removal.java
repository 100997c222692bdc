package dev.unpick.cli.attach;

import dev.unpick.attach.feed.LostSteps;
import dev.unpick.attach.feed.Reading;
import dev.unpick.attach.rules.UnsentRows;
import dev.unpick.attach.setup.Installation;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.ChangeText;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Takes the journal out of a database, detaches it, and names each row that is left unsent. */
final class Removal {
  private static final int FIRST_FORMAT_WITH_RULES = 4;

  private final Function<Sync, Synced> partition;
  private final Consumer<String> warnings;
  private final UnsentRows unsent = new UnsentRows();
  private long sharedThrough;

  Removal(Function<Sync, Synced> partition, Consumer<String> warnings) {
    this.partition = partition;
    this.warnings = warnings;
  }

  void run(Sql sql, Installation installed) throws SQLException, InterruptedException {
    Synced state = partition.apply(Sync.asking(Sync.NO_JOURNAL));
    installed.requireOwner(sql, state);
    if (LostSteps.report(sql, installed.journal(), partition)) {
      warnings.accept("The database has lost work of repairs. See `unpick decision list`");
    }
    boolean maySend = installed.format() >= FIRST_FORMAT_WITH_RULES;
    if (maySend) {
      installed.upgrade(sql);
    }
    long journal = installed.journal();
    long recorded = state.numberIn(journal);
    Installation.remove(
        sql,
        () -> {
          if (maySend) {
            unsent.readAfter(sql, state.numberIn(journal));
            sharedThrough =
                Reading.sharedThrough(sql, journal, partition.apply(Sync.asking(Sync.NO_JOURNAL)));
          }
        });
    try {
      // An adapter may have reported more meanwhile. Nothing is recorded after this answer.
      recorded = partition.apply(Sync.detaching()).numberIn(journal);
    } finally {
      warn(
          "These rows may have been sent already, before a restore or by another cluster",
          unsent.between(recorded, sharedThrough));
      warn(
          "These rows were waiting to be sent, and never will be",
          unsent.between(Math.max(recorded, sharedThrough), Long.MAX_VALUE));
    }
  }

  private void warn(String heading, List<String> rows) {
    if (!rows.isEmpty()) {
      warnings.accept(ChangeText.block(heading, rows));
    }
  }
}
