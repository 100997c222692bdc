package dev.unpick.core.coordinator;

import dev.unpick.core.Machine;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.store.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Leads the coordinator's group: as {@link Rebuilding} after a resume, and then as usual. */
public final class CoordinatorLeader implements Machine {
  private final Catalog catalog;
  private final Settings settings;
  private final Store store;
  private final long term;

  /** These wait for the rebuilding's last commit. */
  private final Map<Long, Command> waiting = new LinkedHashMap<>();

  private LongSupplier unreadMicros = () -> 0;
  private Machine machine;
  private long lastNow;

  public CoordinatorLeader(Catalog catalog, Settings settings, Store store, long term, long now) {
    this.catalog = catalog;
    this.settings = settings;
    this.store = store;
    this.term = term;
    machine =
        Rebuild.in(new Staging(store, 0, 1)).get().stage == Rebuild.Stage.FETCHING
            ? rebuild(0, 0, now)
            : new Coordinator(catalog, settings, store, term, now);
  }

  private Machine rebuild(long lineage, long partedMicros, long now) {
    var rebuilding = new Rebuilding(catalog, settings, store, term);
    rebuilding.resumed(lineage, partedMicros, now);
    return rebuilding;
  }

  @Override
  public void resumed(long lineage, long partedMicros, long now) {
    var books = new Staging(store, 0, 1);
    if (lineage > Rebuild.in(books).get().lineage
        && lineage > RepairStore.stateIn(books).get().lineage) {
      machine = rebuild(lineage, partedMicros, now);
    }
  }

  @Override
  public void checkBacklogWith(LongSupplier measure) {
    unreadMicros = measure;
    machine.checkBacklogWith(measure);
  }

  private boolean isChanging() {
    return machine instanceof Rebuilding rebuilding && rebuilding.hasFinished();
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    if (isChanging()) {
      waiting.put(ticket, command);
    } else {
      machine.submit(ticket, command, now);
    }
  }

  @Override
  public void receive(byte[] message, long now) {
    if (!isChanging()) {
      machine.receive(message, now);
    }
  }

  @Override
  public void tick(long now) {
    if (!isChanging()) {
      machine.tick(now);
    }
  }

  @Override
  public boolean work(long now) {
    return false;
  }

  @Override
  public Ready drain(long now) {
    lastNow = now;
    return isChanging() ? new Ready(null, List.of(), false) : machine.drain(now);
  }

  @Override
  public void committed(long batch) {
    machine.committed(batch);
    if (machine instanceof Rebuilding rebuilding && rebuilding.isOver()) {
      machine = new Coordinator(catalog, settings, store, term, lastNow);
      machine.checkBacklogWith(unreadMicros);
      waiting.forEach((ticket, command) -> machine.submit(ticket, command, lastNow));
      waiting.clear();
    }
  }
}
