package dev.unpick.node.drill;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.store.Batch;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster's machines on the caller's thread, with a clock of their own. They use real
 * stores, since that code needs compiling too, and nothing that they send leaves this object.
 */
final class Stage implements AutoCloseable {
  /** So little that the stores soon write, merge and read their files. */
  private static final long STORE_BYTES = 4 << 20;

  private static final long STEP_MICROS = 5_000;
  private static final int SLICES_PER_STEP = 4;
  private static final int MAX_STEPS_PER_WAIT = 20_000;

  private final List<DiskStore> stores = new ArrayList<>();
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Long, Consumer<Reply>> tickets = new HashMap<>();
  private final Catalog catalog;
  private final Settings settings;
  private final Runnable afterStep;

  /** By group, what was drained in the last step. It commits in the next, as if it took a while. */
  private final @Nullable Ready[] proposed;

  private long lastTicket;
  private long term;
  private long now = Duration.ofDays(365).toNanos() / 1000;

  Stage(Catalog catalog, Settings settings, Path folder, Runnable afterStep) {
    this.catalog = catalog;
    this.settings = settings;
    this.afterStep = afterStep;
    proposed = new Ready[catalog.partitionCount() + 1];
    try {
      for (int group = 0; group < proposed.length; group++) {
        stores.add(
            DiskStore.open(folder.resolve("group-" + group), StoreOptions.ofMemory(STORE_BYTES)));
      }
      changeLeaders();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Opens new machines on the stores. What has not committed is lost, and is never answered. */
  void changeLeaders() {
    term++;
    tickets.clear();
    machines.clear();
    for (int group = 0; group < proposed.length; group++) {
      proposed[group] = null;
      machines.add(Machines.open(group, catalog, settings, stores.get(group), term, now));
    }
  }

  long now() {
    return now;
  }

  void skip(Duration time) {
    now += time.toNanos() / 1000;
  }

  void submit(int group, Command command, Consumer<Reply> onReply) {
    tickets.put(++lastTicket, onReply);
    machines.get(group).submit(lastTicket, command, now);
  }

  /** Runs until a command is answered. */
  Reply ask(int group, Command command) {
    var replies = new ArrayList<Reply>(1);
    submit(group, command, replies::add);
    runUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  /** Runs until every command is answered. */
  void finishCommands() {
    runUntil(tickets::isEmpty);
  }

  void runUntil(BooleanSupplier reached) {
    for (int steps = 0; !reached.getAsBoolean(); steps++) {
      if (steps == MAX_STEPS_PER_WAIT) {
        throw new IllegalStateException("The drill has stopped making progress");
      }
      step();
    }
  }

  void step() {
    now += STEP_MICROS;
    for (int group = 0; group < proposed.length; group++) {
      Machine machine = machines.get(group);
      machine.tick(now);
      boolean more = true;
      for (int slice = 0; more && slice < SLICES_PER_STEP; slice++) {
        more = machine.work(now);
        machine.hints().forEach(this::deliver);
      }
      Ready earlier = proposed[group];
      proposed[group] = machine.drain(now);
      if (earlier != null) {
        commit(group, earlier);
      }
    }
    afterStep.run();
  }

  @Override
  public void close() {
    stores.forEach(DiskStore::close);
  }

  private void commit(int group, Ready ready) {
    Batch batch = ready.batch();
    if (batch != null) {
      if (!stores.get(group).apply(BatchCodec.BATCH.decode(BatchCodec.BATCH.encode(batch)))) {
        throw new IllegalStateException("The batch " + batch.id() + " does not follow the last");
      }
      machines.get(group).committed(batch.id());
    }
    for (Output output : ready.outputs()) {
      switch (output) {
        case Output.Respond(long ticket, Reply reply) ->
            Objects.requireNonNull(tickets.remove(ticket)).accept(reply);
        case Output.Send message -> deliver(message);
        case Output.ToNode _ -> throw new IllegalStateException("A drill has no nodes");
        case Output.Dispatch(Attempt attempt) -> carryOut(group, attempt);
      }
    }
  }

  private void deliver(Output.Send message) {
    machines.get(message.group()).receive(message.message(), now);
  }

  private void carryOut(int group, Attempt attempt) {
    Consumer<Command> report = ended -> submit(group, ended, _ -> {});
    switch (attempt.target()) {
      case Attempt.Outside _ -> report.accept(attempt.ended(Outcome.done("")));
      case Attempt.Inside inside ->
          submit(
              inside.partition(),
              attempt.invocation(inside),
              reply -> report.accept(attempt.answered(inside, reply)));
    }
  }
}
