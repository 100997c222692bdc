package dev.unpick.verify.rules;

import dev.unpick.attach.journal.InboxReader;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.setup.Verifier;
import dev.unpick.model.store.Store;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.function.Consumer;

/** Checks the derived values and the calls of one attached database's transactions. */
public final class RuleAudit {
  private RuleAudit() {}

  /**
   * The connection is in one snapshot throughout.
   *
   * @param moment the last commit that the partition's store has
   * @param isCaughtUp whether the database then had all of that store's undos
   */
  public static void run(
      Sql sql,
      long journalId,
      Store store,
      long moment,
      boolean isCaughtUp,
      Consumer<String> faults)
      throws SQLException {
    if (sql.number("select count(*) from unpick.layouts where body -> 'rules' <> 'null'") == 0) {
      return;
    }
    var journal = new Journal(sql, new Layouts(sql));
    var claims = new Claims(store, journalId);
    var sends = new SendAudit(claims, faults);
    var scope = new Scope(journal.layouts());
    journal.scan(
        claims.first(),
        moment,
        null,
        commit -> {
          sends.replay(commit);
          scope.add(commit, claims.of(commit.number()));
        });
    if (scope.isEmpty()) {
      return;
    }
    var derived = new DeriveAudit(journal.layouts(), claims, scope, isCaughtUp, faults);
    journal.scan(claims.first(), Long.MAX_VALUE, null, derived::meet);
    InboxReader.peek(sql, journal.layouts(), journal.last(), derived::meet);
    for (String rel : sql.texts("select distinct rel::oid from unpick.layouts")) {
      Layout table = journal.layouts().current(Long.parseLong(rel));
      if (table != null
          && scope.isRuled(table)
          && Verifier.forEachRow(sql, table, row -> derived.meet(table, row))) {
        derived.hasMetAllOf(table);
      }
    }
    journal.scan(claims.first(), moment, null, derived::replay);
  }
}
