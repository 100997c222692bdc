package dev.unpick.node.replica;

import dev.unpick.core.Machine;
import dev.unpick.core.Overtime;
import dev.unpick.core.Settings;
import dev.unpick.core.partition.Workers;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.CommitClock;
import dev.unpick.model.store.Store;
import dev.unpick.node.transport.Courier;
import dev.unpick.replication.Replication;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * What a node gives to each of its replicas.
 *
 * @param proposedBytes counts what its leaders put into their logs
 * @param survey asks all replicas of a group how they are
 * @param mayLead by group, false while this node may have missed a deployment
 */
record Services(
    GroupsConfig config,
    Replication replication,
    Machines machines,
    SteadyClock clock,
    CommitClock commitClock,
    DiskSpace diskSpace,
    GroupRoom groupRoom,
    FetchRoom fetchRoom,
    Reach reach,
    LeaderShares shares,
    Courier courier,
    Dispatcher dispatcher,
    LongAdder proposedBytes,
    LargeEntries largeEntries,
    HeapRoom followersRoom,
    RepairWorkers workers,
    Quarantine quarantine,
    Inbox.Rooms inboxRooms,
    Executor fileThreads,
    NodeMemory memory,
    NodeLoad load,
    PracticeTime practiceTime,
    IntFunction<CompletableFuture<Survey>> survey,
    IntPredicate mayLead,
    Witnesses witnesses) {

  /** {@link Machines#open}, or a test's stand-in. */
  interface Machines {
    Machine open(
        int group,
        Catalog catalog,
        Settings settings,
        Store store,
        long term,
        long now,
        Workers workers);
  }

  Machine openMachine(int group, Store store, long term, long now, Workers jobs) {
    return openMachine(group, store, term, now, jobs, () -> true, () -> Overtime.NONE);
  }

  Machine openMachine(
      int group,
      Store store,
      long term,
      long now,
      Workers jobs,
      BooleanSupplier largeTurn,
      Supplier<Overtime> overtime) {
    return machines.open(
        group,
        config.catalog(),
        config
            .settings()
            .withLargeTurn(largeTurn)
            .withOvertime(overtime)
            .withWatch(quarantine::admit),
        store,
        term,
        now,
        jobs);
  }

  String self() {
    return config.links().self();
  }
}
