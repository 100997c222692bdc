package dev.unpick.attach.rules;

import dev.unpick.attach.journal.InboxReader;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Finds the rows that are to be sent, and that Unpick has not been told of. */
public final class UnsentRows {
  private UnsentRows() {}

  /** Each as its table and key. It takes the number of the last entry that Unpick has. */
  public static List<String> after(Sql sql, long recorded) throws SQLException {
    var rows = new ArrayList<String>();
    var journal = new Journal(sql, new Layouts(sql));
    InboxReader.Sink sink =
        commit -> {
          for (Sending sending :
              CommitRules.of(commit, it -> it.body().rules(), _ -> null).sends()) {
            sending.rows().forEach(row -> rows.add(sending.table() + " " + row.key()));
          }
        };
    journal.scan(recorded + 1, Long.MAX_VALUE, null, sink);
    InboxReader.peek(sql, journal.layouts(), journal.last(), sink);
    return rows;
  }
}
