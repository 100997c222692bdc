package dev.unpick.attach.rules;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.InboxReader;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rows that are to be sent, and that Unpick has not been told of. */
public final class UnsentRows {
  /** By the number of its entry, each row's table and key. Those in the inbox come after all. */
  private final NavigableMap<Long, List<String>> rows = new TreeMap<>();

  /**
   * Reads all after an entry. It needs a transaction, and nothing is added until that has ended.
   */
  public void readAfter(Sql sql, long recorded) throws SQLException {
    sql.run("lock table unpick.waiting, unpick.journal in share mode");
    rows.clear();
    var journal = new Journal(sql, new Layouts(sql));
    long packed = journal.last();
    InboxReader.Sink sink =
        commit -> {
          for (Sending sending :
              CommitRules.of(commit, it -> it.body().rules(), _ -> null).sends()) {
            // A database that has lost transactions gives their numbers again.
            long number = commit.number() > packed ? Long.MAX_VALUE : commit.number();
            List<String> own = rows.computeIfAbsent(number, _ -> new ArrayList<>());
            sending.rows().forEach(row -> own.add(sending.table() + " " + row.key()));
          }
        };
    for (List<Commit> page = journal.from(recorded + 1);
        !page.isEmpty();
        page = journal.from(page.getLast().number() + 1)) {
      for (Commit commit : page) {
        sink.accept(commit);
      }
    }
    InboxReader.peek(sql, journal.layouts(), packed, sink);
  }

  /** Those of the entries after one number, up to another. */
  public List<String> between(long after, long through) {
    return rows.subMap(after, false, Math.max(after, through), true).values().stream()
        .flatMap(List::stream)
        .toList();
  }
}
