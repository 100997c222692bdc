package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.StoreReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says how a draft moves counters, and who may have moved them by hand.
 *
 * @param repaired gives an action with its draft
 */
record CounterMoves(
    Setting setting,
    HistoryView history,
    StoreReader store,
    Function<Position, @Nullable Revised> repaired) {
  /** It adds the few spilled pages that it reads to a map, by number. */
  MovedCounter of(DraftRow row, int cell, CounterMarks.Mark mark, Map<Long, byte[]> pages) {
    String field = setting.schema().fieldName(row.ref.table(), cell);
    var search =
        new FixSearch(
            history,
            repaired,
            setting.rulings().repair(),
            row.ref,
            cell,
            mark,
            () -> setting.questions().moves(store, field, row.ref.key()));
    Chain chain = row.chain(cell);
    return chain.tell(
        search,
        number -> pages.computeIfAbsent(number, _ -> chain.readPage(number, store)),
        setting.through());
  }

  /** Reports the counters of some rows as a plan has them now. */
  static void preview(KeyView view, Collection<DraftRow> rows) {
    var moves =
        new CounterMoves(
            view.setting, view.history(), view.bench.store, new WideActions(view::drafted));
    for (DraftRow row : rows) {
      long counters = Terms.isRange(row.ref) ? 0 : view.setting.schema().counters(row.ref.table());
      for (long rest = row.changed & counters; rest != 0; rest &= rest - 1) {
        view.bench.findings.add(
            new Finding.WouldMove(
                view.setting.epoch(),
                moves.of(row, Cells.first(rest), view.counterMark(row.ref), new HashMap<>())));
      }
    }
  }
}
