package dev.unpick.core.live;

import dev.unpick.core.exec.ActionSize;
import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data as an action sees it now. */
class LiveSource implements Source {
  private final Parts parts;
  private final Lookups.Reader reader;
  private final List<Lookups.Address> wanted = new ArrayList<>(0);
  private final List<String> sequences = new ArrayList<>(0);
  private boolean lookedUp;
  private boolean large;
  private boolean lacksTurn;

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
  public @Nullable String whyTooLarge(Run run) {
    long most = parts.settings().actionBytes();
    large = excess(run, Math.min(most, largeBytes())) != null;
    return large && !ActionSize.onlyShrinksARow(run, this, parts.schema()::texts)
        ? excess(run, most)
        : null;
  }

  /** The more partitions a node leads, the less each may save without waiting for the others. */
  private long largeBytes() {
    return Math.clamp(parts.workers().memory() / 4, Quota.PAGE_BYTES, QuotaMeter.LIMIT);
  }

  @Override
  public void claimRoom() {
    lacksTurn = !parts.settings().largeTurn().getAsBoolean();
    if (lacksTurn) {
      throw new Suspended();
    }
  }

  /** Whether the run was given up because it grew large while another had the host's turn. */
  boolean lacksTurn() {
    return lacksTurn;
  }

  /** Whether the last run that succeeded needs the host's turn. */
  boolean wasLarge() {
    return large;
  }

  private @Nullable String excess(Run run, long mostBytes) {
    return ActionSize.excess(
        run, this, parts.schema()::texts, parts.history().longestText(), mostBytes);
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
    if (partition != parts.id()) {
      wanted.add(Lookups.Address.current(partition, row));
    }
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return partition == parts.id()
        ? reader.ownPoint()
        : Position.after(fetched(partition, row).clock());
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    if (partition == parts.id()) {
      return cell(row, cell);
    }
    Frame.Fetched fetched = fetched(partition, row);
    var address = Lookups.Address.current(partition, row);
    reader.need(address, cell);
    if (Cells.has(fetched.withheld(), cell)) {
      throw suspendFor(address);
    }
    return fetched.values().get(cell);
  }

  private Frame.Fetched fetched(int partition, RowRef row) {
    var address = Lookups.Address.current(partition, row);
    Frame.Fetched fetched = reader.get(address);
    if (fetched == null) {
      throw suspendFor(address);
    }
    lookedUp = true;
    return fetched;
  }

  /** Whether the run has had a row from another partition. */
  boolean hasLookedUp() {
    return lookedUp;
  }

  /** The rows that the run has named, and that have not come. */
  List<Lookups.Address> lacking() {
    return wanted.stream().filter(row -> reader.get(row) == null).toList();
  }

  private Suspended suspendFor(Lookups.Address missing) {
    reader.fetch(missing);
    wanted.forEach(reader::prefetch);
    return new Suspended();
  }

  @Override
  public long serial(String sequence, String name) {
    long number = parts.serials().peek(sequence, Collections.frequency(sequences, sequence));
    sequences.add(sequence);
    return number;
  }
}
