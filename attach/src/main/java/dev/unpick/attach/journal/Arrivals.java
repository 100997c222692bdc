package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Under a deferrable primary key, a row can arrive at a key before the one that has it leaves. This
 * holds each arrival of a transaction back, so that the journal has one row to a key at a time.
 */
final class Arrivals {
  /** Past this the oldest goes on. If its key was taken, an undo of that row may be refused. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final int BYTES_PER_CELL = 256;

  interface Sink {
    void accept(Edit edit) throws SQLException;
  }

  private record Arrival(Edit edit, String tuple) {
    long bytes() {
      return 2 * edit.chars() + (long) BYTES_PER_CELL * edit.layout().width();
    }
  }

  private final Sink sink;
  private final SequencedMap<RowName, Arrival> held = new LinkedHashMap<>();
  private long bytes;

  Arrivals(Sink sink) {
    this.sink = sink;
  }

  void take(Edit edit, Inbox.Entry entry) throws SQLException {
    Arrival earlier = held.isEmpty() ? null : held.get(edit.row());
    boolean ofAnother =
        earlier != null
            && edit.before() != null
            && !entry.oldTuple().isEmpty()
            && !entry.oldTuple().equals(earlier.tuple);
    if (earlier != null && !ofAnother) {
      release(earlier);
    }
    if (edit.before() == null && !entry.newTuple().isEmpty()) {
      hold(new Arrival(edit, entry.newTuple()));
      return;
    }
    sink.accept(edit);
    if (earlier != null && ofAnother && edit.after() == null) {
      release(earlier);
    }
  }

  private void hold(Arrival arrival) throws SQLException {
    held.put(arrival.edit.row(), arrival);
    bytes += arrival.bytes();
    releaseDownTo(MOST_BYTES);
  }

  void releaseAll() throws SQLException {
    releaseDownTo(0);
  }

  private void releaseDownTo(long most) throws SQLException {
    while (bytes > most) {
      release(held.sequencedValues().getFirst());
    }
  }

  private void release(Arrival arrival) throws SQLException {
    held.remove(arrival.edit.row());
    bytes -= arrival.bytes();
    sink.accept(arrival.edit);
  }
}
