package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Under a deferrable primary key, or from a function, a row can arrive at a key before the one that
 * has it is seen to leave, and can go on from there. This holds each such arrival of a transaction
 * back, and applies that row's later changes to it, so that the journal has one row to a key at a
 * time.
 */
final class Arrivals {
  /** Past this the oldest goes on. If its key was taken, an undo of that row may be refused. */
  static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 8;

  interface Sink {
    void accept(Edit edit) throws SQLException;
  }

  private record Place(RowName row, String tuple) {}

  private final Sink sink;
  private final SequencedMap<Place, Edit> held = new LinkedHashMap<>();
  private long bytes;

  Arrivals(Sink sink) {
    this.sink = sink;
  }

  void take(Edit edit, Inbox.Entry entry) throws SQLException {
    Edit arrival =
        held.isEmpty() || edit.before() == null
            ? null
            : remove(new Place(edit.row(), entry.oldTuple()));
    if (arrival == null
        && (edit.before() != null || !entry.sharesKey() || !edit.layout().hasKey())) {
      sink.accept(edit);
      return;
    }
    Image row = edit.after();
    if (row == null) {
      return;
    }
    for (int slot = 0; arrival != null && slot < row.width(); slot++) {
      if (Values.isAbridged(row.get(slot))) {
        row.set(slot, requireNonNull(arrival.after()).get(slot));
      }
    }
    var insert =
        new Edit(
            edit.layout(), null, row, (arrival != null ? arrival : edit).intent(), edit.sends());
    var place = new Place(insert.row(), entry.newTuple());
    release(place); // A rewrite of the table uses tuples again.
    held.put(place, insert);
    bytes += insert.heapBytes();
    releaseDownTo(MOST_BYTES);
  }

  void releaseAll() throws SQLException {
    releaseDownTo(0);
  }

  /** For a table that is being altered. */
  void releaseOf(long rel) throws SQLException {
    for (var arrival : List.copyOf(held.entrySet())) {
      if (arrival.getValue().layout().rel() == rel) {
        release(arrival.getKey());
      }
    }
  }

  private void releaseDownTo(long most) throws SQLException {
    while (bytes > most) {
      release(held.sequencedKeySet().getFirst());
    }
  }

  private void release(Place place) throws SQLException {
    Edit arrival = remove(place);
    if (arrival != null) {
      sink.accept(arrival);
    }
  }

  private @Nullable Edit remove(Place place) {
    Edit arrival = held.remove(place);
    bytes -= arrival == null ? 0 : arrival.heapBytes();
    return arrival;
  }
}
