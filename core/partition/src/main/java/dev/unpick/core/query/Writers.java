package dev.unpick.core.query;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Sources;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Finds the actions that made some cells what they were, and what those rest on in turn. */
final class Writers {
  private static final int MOST_LEADS = 200;

  /** A longer input is left out, as is an adapter's. The action's own record has it. */
  private static final int MOST_INPUT_CHARS = 4096;

  private final Evidence evidence;
  private final int partition;
  private final List<Query.Writer> found = new ArrayList<>();
  private boolean complete = true;

  Writers(Evidence evidence) {
    this.evidence = evidence;
    partition = evidence.parts.id();
  }

  Query.Writers find(Query.FindWriters query) {
    Query.Clue clue = query.clue();
    RowRef row = clue.row();
    if (row != null) {
      walk(row, clue.mask() & evidence.words.cells(row), clue.position(), query.limit());
    } else {
      Optional.ofNullable(evidence.retained(clue.position()))
          .ifPresent(action -> add(action, List.of()));
    }
    return new Query.Writers(found, complete);
  }

  /** Goes back to each cell's last set, and takes the adds since. */
  private void walk(RowRef row, long cells, Position before, int limit) {
    long unset = cells;
    for (Position at = before;
        unset != 0 && (at = evidence.retainedWriter(row, unset, at)) != null; ) {
      if (found.size() == limit || evidence.budget.isSpent()) {
        complete = false;
        return;
      }
      evidence.budget.spend(1);
      Revised action = evidence.parts.history().get(at);
      Write write = action == null ? null : action.current().write(row);
      if (action != null && write != null && ((write.setMask() | write.addMask()) & unset) != 0) {
        add(action, evidence.words.written(write, unset));
        unset &= ~write.setMask();
      }
    }
  }

  private void add(Revised action, List<Change> wrote) {
    Run run = action.current();
    evidence.budget.spendOnChars(run.outputChars() + run.loadedChars());
    List<Query.Lead> leads = leads(action.action(), run.reads());
    complete &= leads.size() <= MOST_LEADS;
    boolean shown =
        !action.action().isReported()
            && !run.input().isEmpty()
            && run.input().length() <= MOST_INPUT_CHARS;
    found.add(
        new Query.Writer(
            evidence.words.label(action.action()),
            shown ? evidence.parse(run.input()) : null,
            wrote,
            leads.stream().limit(MOST_LEADS).toList()));
  }

  private List<Query.Lead> leads(Action action, Reads reads) {
    var leads = new ArrayList<Query.Lead>();
    switch (action.origin()) {
      case Origin.Request request -> {
        ActionId sender = request.sender();
        if (sender != null) {
          leads.add(
              new Query.Lead(
                  Sources.Link.REQUESTED,
                  Query.Clue.action(sender.partition(), sender.position())));
        }
      }
      case Origin.Called call ->
          leads.add(
              new Query.Lead(Sources.Link.CALLED, Query.Clue.action(call.source(), call.parent())));
      case Origin.Result result ->
          leads.add(
              new Query.Lead(
                  Sources.Link.REQUESTED, Query.Clue.action(partition, result.action())));
    }
    for (Reads.Remote read : reads.remotes()) {
      Query.Clue clue =
          read.row().table() == RowRef.ANSWERS
              ? Query.Clue.action(read.partition(), Position.parse(read.row().key()))
              : new Query.Clue(read.partition(), read.point(), read.row(), read.mask());
      leads.add(new Query.Lead(read.cited() ? Sources.Link.CITED : Sources.Link.READ, clue));
    }
    var own = new LinkedHashMap<RowRef, Long>();
    BinaryOperator<Long> union = (one, other) -> one | other;
    reads.rows().forEach(read -> own.merge(read.row(), read.mask(), union));
    reads.guards().forEach(guard -> own.merge(guard.row(), Cells.bit(guard.cell()), union));
    for (Reads.Scan scan : reads.scans()) {
      scan.keys().forEach(key -> own.merge(new RowRef(scan.table(), key), Cells.EXISTENCE, union));
      // It rests on the rows that it missed too, since somebody had deleted them.
      List<RowRef> tombstones =
          evidence.parts.rows().tombstones(scan.table(), scan.from(), scan.to(), MOST_LEADS + 1);
      evidence.budget.spend(1 + tombstones.size() / 8);
      tombstones.forEach(row -> own.merge(row, Cells.EXISTENCE, union));
    }
    own.forEach(
        (row, cells) ->
            leads.add(
                new Query.Lead(
                    Sources.Link.READ, new Query.Clue(partition, action.position(), row, cells))));
    return leads;
  }
}
