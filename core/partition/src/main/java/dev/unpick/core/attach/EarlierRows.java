package dev.unpick.core.attach;

import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowSearch;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Searches the history of installations whose journals are gone, for an erasure. */
public final class EarlierRows {
  private static final int ACTIONS_PER_PAGE = 1024;

  private EarlierRows() {}

  /** The search ends where the present journal begins. */
  public static RowSearch.Found find(RowSearch search, long journal, Store store) {
    List<Action> page = new Archive(store).actions(search.after(), Quota.page(ACTIONS_PER_PAGE));
    var found = new ArrayList<RowChange>();
    for (Action action : page) {
      List<RowChange> rows = List.of();
      if (action.handler().equals(Attached.BASELINE)) {
        rows = Json.read(action.run().input(), Attached.Baseline.class).rows();
      } else if (action.handler().equals(Attached.TRANSACTION)) {
        Transaction transaction = Json.read(action.run().input(), Transaction.class);
        if (transaction.journal() == journal) {
          return new RowSearch.Found(found, null);
        }
        rows = transaction.rows();
      }
      rows.stream().filter(search.wanted()::has).forEach(found::add);
    }
    return new RowSearch.Found(found, page.isEmpty() ? null : page.getLast().position().clock());
  }
}
