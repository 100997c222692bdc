package dev.unpick.core.exec;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an action sees that runs after its key's erasure, for a request from before: no row of its
 * own. Any rows there are another life's, which it could spend from and never be debited for.
 */
record EmptyKey(Action action, Source others) implements Source {
  @Override
  public Value cell(RowRef row, int cell) {
    return Value.Missing.ABSENT;
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    return floor <= 0;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    return List.of();
  }

  @Override
  public @Nullable String whyTooLarge(Run run) {
    return others.whyTooLarge(run.withWrites(List.of()));
  }

  @Override
  public void claimRoom() {
    others.claimRoom();
  }

  @Override
  public void willLookUp(int partition, RowRef row) {
    if (!action.owns(partition, row)) {
      others.willLookUp(partition, row);
    }
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return action.owns(partition, row) ? action.position() : others.readPoint(partition, row);
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    return action.owns(partition, row)
        ? Value.Missing.ABSENT
        : others.remote(partition, row, point, cell);
  }

  @Override
  public long serial(String sequence, String name) {
    return others.serial(sequence, name);
  }
}
