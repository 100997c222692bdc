package dev.unpick.node.replica;

import dev.unpick.core.Machine;
import dev.unpick.core.link.Gossip;
import dev.unpick.core.partition.Workers;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.node.transport.Router;
import dev.unpick.storage.RocksLibrary;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles a leader's code in a new process that may be handed the leadership. Before it applies a
 * batch, it runs some of that batch's requests on a machine that it then throws away. A machine
 * only reads its store, so nothing comes of them.
 */
final class LeaderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);

  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();
  private static final int REQUESTS = 15_000;

  /** Enough to link the handlers, and for the quick compiler. */
  private static final int STAND_BY_REQUESTS = 500;

  private final String replica;
  private final LongFunction<Machine> throwaway;
  private final PracticeTime time;
  private int requestsLeft;
  private boolean yieldsToRepair;

  /** The function opens a machine on the replica's store, at a time. */
  LeaderWarmUp(String replica, PracticeTime time, LongFunction<Machine> throwaway) {
    this.time = time;
    this.replica = replica;
    this.throwaway = throwaway;
  }

  /** A follower runs no machine, so without this it would load those classes during a failover. */
  static void loadClasses(Services services, Set<Integer> groups) {
    long now = services.clock().micros();
    try {
      RocksLibrary.prepareCompression();
      for (int group : groups.stream().limit(2).toList()) {
        Machine machine = services.openMachine(group, new MemoryStore(), 1, now, Workers.INLINE);
        machine.tick(now);
        machine.work(now);
        machine.drain(now);
      }
      Router.warmUp();
    } catch (RuntimeException e) {
      LOG.warn("The machines could not be warmed up", e);
    }
  }

  boolean isKeen(RepairBudget budget) {
    return requestsLeft > 0
        && !time.isSpent()
        && !(yieldsToRepair && budget.isRepairing(System.nanoTime()));
  }

  /**
   * Leadership returns only to a group's first node. Where nodes share cores, each leads nothing
   * until another dies, so all practise a little, but not at a repair's cost.
   */
  void begin(boolean isFirstNode, boolean sharesCores) {
    requestsLeft = sharesCores ? STAND_BY_REQUESTS : isFirstNode ? REQUESTS : 0;
    yieldsToRepair = sharesCores;
  }

  void stop() {
    requestsLeft = 0;
  }

  void practise(Batch next, long now) {
    long start = System.nanoTime();
    if (!time.take(start)) {
      return;
    }
    try {
      runRequests(next, now, start);
    } catch (RuntimeException | AssertionError | LinkageError e) {
      LOG.info("{}: it stops practising to lead: {}", replica, e.toString());
      stop();
    } finally {
      time.end(start, System.nanoTime());
    }
  }

  private void runRequests(Batch next, long now, long start) {
    Machine machine = null;
    for (Batch.Append record : next.records()) {
      Action action = HistoryCodec.ACTION.decode(record.bytes());
      // One that failed may have done so because it sticks a thread.
      if (action.origin() instanceof Origin.Request request
          && action.run().status() != Run.Status.FAILED) {
        machine = machine == null ? open(now) : machine;
        machine.submit(requestsLeft--, commandOf(action, request), now);
      }
      if (System.nanoTime() - start > SLICE_NANOS) {
        break;
      }
    }
    if (machine != null) {
      machine.drain(now);
    }
  }

  /**
   * Nobody will answer its questions about who is revoked, so it starts with that wait behind it.
   */
  private Machine open(long now) {
    Machine machine = throwaway.apply(now);
    machine.tick(now - Gossip.PATIENCE_MICROS);
    return machine;
  }

  private static Command commandOf(Action action, Origin.Request request) {
    var caller = new Caller(request.principal(), request.via());
    String key = request.idempotencyKey();
    String input = action.run().input();
    return action.handler().equals(Action.EDIT)
        ? new Command.Edit(caller, key, Json.read(input, EditInput.class), List.of())
        : new Command.Invoke(caller, key, action.handler(), input, List.of());
  }
}
