package dev.unpick.lab.bench;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import dev.unpick.storage.DiskStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** One group during a bulk load: its machine and its store on one thread, with no Raft between. */
final class LoadingGroup {
  /** Below every term of Raft, whose leaders take over from here. */
  private static final long TERM = 0;

  private static final int INPUTS_PER_BATCH = 1024;

  private final BulkLoader loader;
  private final DiskStore store;
  private final Machine machine;

  /** Bounded by what one round sends. */
  private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();

  private final Map<Long, Consumer<Reply>> tickets = new HashMap<>();
  private final Thread thread;
  private long lastTicket;
  private boolean stopped;

  LoadingGroup(BulkLoader loader, int group, Catalog catalog, Settings settings, DiskStore store) {
    this.loader = loader;
    this.store = store;
    this.machine = Machines.open(group, catalog, settings, store, TERM, loader.now());
    // Nobody is revoked yet, and thousands of partitions would take minutes to ask each other.
    machine.gossipWith(_ -> List.of());
    this.thread =
        Thread.ofPlatform()
            .name("load " + catalog.groupName(group))
            .daemon()
            .uncaughtExceptionHandler((_, error) -> loader.fail(catalog.groupName(group), error))
            .start(this::run);
  }

  /** The reply is given on this group's thread. */
  void submit(Command command, Consumer<Reply> onReply) {
    post(
        () -> {
          tickets.put(++lastTicket, onReply);
          machine.submit(lastTicket, command, loader.now());
        });
  }

  void receive(byte[] message) {
    post(() -> machine.receive(message, loader.now()));
  }

  void tick() {
    post(() -> machine.tick(loader.now()));
  }

  /** Ends the thread, and hands the store to the caller's. */
  DiskStore stop() {
    post(() -> stopped = true);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return store;
  }

  private void post(Runnable input) {
    loader.begin();
    inbox.add(input);
  }

  private void run() {
    var inputs = new ArrayList<Runnable>();
    try {
      while (!stopped) {
        inputs.add(inbox.take());
        inbox.drainTo(inputs, INPUTS_PER_BATCH - 1);
        inputs.forEach(Runnable::run);
        commitAll();
        loader.end(inputs.size());
        inputs.clear();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void commitAll() {
    for (boolean more = true; more; ) {
      more = machine.work(loader.now());
      Ready ready = machine.drain(loader.now());
      Batch batch = ready.batch();
      if (batch != null) {
        if (!store.apply(batch)) {
          throw new IllegalStateException("The batch " + batch.id() + " does not follow the last");
        }
        machine.committed(batch.id());
        more = true;
      }
      ready.outputs().forEach(this::release);
    }
  }

  private void release(Output output) {
    switch (output) {
      case Output.Respond(long ticket, Reply reply) ->
          Objects.requireNonNull(tickets.remove(ticket)).accept(reply);
      case Output.Send send -> loader.group(send.group()).receive(send.message());
      case Output.ToNode _ -> throw new IllegalStateException("A loader has no nodes");
      case Output.Dispatch(Attempt attempt) ->
          loader.dispatch(attempt, report -> submit(report, _ -> {}));
    }
  }
}
