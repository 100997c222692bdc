package dev.unpick.lab.bench;

import dev.unpick.lab.standin.Received;
import dev.unpick.model.Cells;
import dev.unpick.model.Enums;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Forgery;
import dev.unpick.oracle.UnaffectedValues.Sighting;
import dev.unpick.terminal.CommandFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A wrong result, made on purpose to show that the check finds it. Each changes the evidence as an
 * engine with that fault would have left it, and the checks are not told.
 */
public enum PlantedFault {
  /** One action keeps its first result, and no repair lists it. */
  SKIPPED_RE_EXECUTION,

  /** A receiver gets one compensation again, under a new key. */
  DOUBLED_COMPENSATION,

  /** A cell that no repaired action wrote has another value. */
  CHANGED_OUTSIDE_CELL,

  /** During the repair, a client finds a row missing that is there before and after. */
  VANISHED_ROW;

  /** The stores as the fault leaves them. Nothing is written to the real ones. */
  List<Store> spoil(List<Store> stores) {
    if (this == DOUBLED_COMPENSATION || this == VANISHED_ROW) {
      return stores;
    }
    var spoiled = new ArrayList<>(stores);
    for (int index = 0; index < stores.size(); index++) {
      Store store = stores.get(index);
      Optional<Store> faulty = this == SKIPPED_RE_EXECUTION ? skipOne(store) : changeOne(store);
      if (faulty.isPresent()) {
        spoiled.set(index, faulty.get());
        return spoiled;
      }
    }
    throw nowhereToPlant();
  }

  void spoilLog(List<Received> log) {
    if (this != DOUBLED_COMPENSATION) {
      return;
    }
    Received first =
        log.stream()
            .filter(request -> !request.amends().isEmpty())
            .findFirst()
            .orElseThrow(this::nowhereToPlant);
    log.add(
        log.indexOf(first) + 1,
        new Received(
            first.atMicros(),
            first.verb(),
            first.kind(),
            first.key() + "00",
            first.reference(),
            first.payload(),
            first.amends()));
  }

  List<Sighting> spoilReads(List<Sighting> reads, List<Store> stores) {
    if (this != VANISHED_ROW) {
      return reads;
    }
    Sighting real =
        reads.stream()
            .filter(read -> read.values().exists() && stillExists(read, stores))
            .findFirst()
            .orElseThrow(this::nowhereToPlant);
    var missing =
        new Sighting(
            real.partition(),
            real.row(),
            real.mask(),
            Cells.EMPTY,
            real.point(),
            real.done(),
            real.begun());
    return Stream.concat(reads.stream(), Stream.of(missing)).toList();
  }

  private static boolean stillExists(Sighting read, List<Store> stores) {
    byte[] stored = stores.get(read.partition() - 1).get(Spaces.ROWS, Keys.of(read.row()));
    return stored != null && Codec.CELLS.decode(stored).exists();
  }

  /** Takes an action whose new result is still in its row, and puts the old one back. */
  private static Optional<Store> skipOne(Store store) {
    var found = new AtomicReference<@Nullable Store>();
    new Archive(store)
        .forEachRevised(
            revised -> {
              List<Write> first = revised.action().run().writes();
              if (found.get() != null || first.size() != 1 || !revised.current().isDone()) {
                return;
              }
              byte[] key = Keys.of(first.getFirst().row());
              byte[] stored = store.get(Spaces.ROWS, key);
              Write right = revised.current().write(first.getFirst().row());
              if (stored == null || right == null || right.addMask() != 0) {
                return;
              }
              Cells row = Codec.CELLS.decode(stored);
              Cells stale = first.getFirst().applyTo(row);
              if (right.applyTo(row).equals(row) && !stale.equals(row)) {
                Batch.Put put = Forgery.forgetting(store, revised.action().position());
                var unlisted =
                    new PatchedStore(store, Spaces.REVISION_INDEX, put.key(), put.value());
                found.set(new PatchedStore(unlisted, Spaces.ROWS, key, Codec.CELLS.encode(stale)));
              }
            });
    return Optional.ofNullable(found.get());
  }

  private static Optional<Store> changeOne(Store store) {
    var repaired = new HashSet<RowRef>();
    new Archive(store)
        .forEachRevised(
            revised ->
                Stream.of(revised.action().run(), revised.current())
                    .forEach(run -> run.writes().forEach(write -> repaired.add(write.row()))));
    return store.scan(Spaces.ROWS, new byte[0], null, repaired.size() + 1).stream()
        .filter(entry -> !repaired.contains(Keys.row(entry.key())))
        .findFirst()
        .map(
            entry -> {
              Cells changed = Codec.CELLS.decode(entry.value()).with(1, new Value.Text("planted"));
              return new PatchedStore(store, Spaces.ROWS, entry.key(), Codec.CELLS.encode(changed));
            });
  }

  private CommandFailure nowhereToPlant() {
    return new CommandFailure("This run has nothing to plant a " + this + " in.");
  }

  @Override
  public String toString() {
    return Enums.word(this);
  }
}
