package dev.unpick.core.live;

import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The data as an action sees it now. */
final class LiveSource implements Source {
  private final Parts parts;
  private final Lookups.Reader reader;
  private final List<Lookups.Address> wanted = new ArrayList<>(0);
  private final List<String> sequences = new ArrayList<>(0);

  LiveSource(Parts parts, Lookups.Reader reader) {
    this.parts = parts;
    this.reader = reader;
  }

  @Override
  public Value cell(RowRef row, int cell) {
    return parts.rows().get(row).get(cell);
  }

  @Override
  public Value replaced(RowRef row, int cell) {
    return cell(row, cell);
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    return cell(row, cell).count() >= floor;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    return parts.rows().keys(table, from, to, limit);
  }

  @Override
  public void willLookUp(int partition, RowRef row) {
    wanted.add(Lookups.Address.current(partition, row));
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return Position.after(fetched(partition, row).clock());
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    return fetched(partition, row).values().get(cell);
  }

  private Frame.Fetched fetched(int partition, RowRef row) {
    Frame.Fetched fetched = reader.get(Lookups.Address.current(partition, row));
    if (fetched == null) {
      wanted.stream().filter(address -> reader.get(address) == null).forEach(reader::fetch);
      throw new Suspended();
    }
    return fetched;
  }

  @Override
  public long serial(String sequence, String name) {
    long number = parts.serials().peek(sequence, Collections.frequency(sequences, sequence));
    sequences.add(sequence);
    return number;
  }
}
