package dev.unpick.node.replica;

import dev.unpick.core.history.Terms;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.IdempotencyKeys;
import dev.unpick.storage.DiskStore;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Brings the index pages of writes' idempotency keys into the system's cache, so that the leader's
 * thread does not wait for the disk. The leader still looks for each key itself.
 */
final class KeyPrefetch {
  static final CompletableFuture<?> NONE = CompletableFuture.completedFuture(true);

  private static final Executor THREADS = FileThreads.pool();
  private static final int KEYS_PER_TASK = 4;

  /** Keys age only while their partition runs, so some are older than their lifetime. */
  private static final long REACH_MICROS =
      TimeUnit.MICROSECONDS.convert(Limits.IDEMPOTENCY_LIFETIME.plusHours(1));

  private KeyPrefetch() {}

  /** If it fails, the leader's own read will too, and report why. */
  static CompletableFuture<?> start(DiskStore store, List<? extends Command> commands, long now) {
    if (!store.isIndexCold()) {
      return NONE;
    }
    long[] terms =
        commands.stream()
            .mapMultiToLong(
                (command, out) -> {
                  if (command instanceof Command.Write write && !write.idempotencyKey().isEmpty()) {
                    String key = IdempotencyKeys.unquoted(write.idempotencyKey());
                    out.accept(Terms.idempotency(write.caller().principal(), key));
                  }
                })
            .toArray();
    var tasks = new CompletableFuture<?>[Math.ceilDiv(terms.length, KEYS_PER_TASK)];
    for (int task = 0; task < tasks.length; task++) {
      int from = task * KEYS_PER_TASK;
      long[] part = Arrays.copyOfRange(terms, from, Math.min(terms.length, from + KEYS_PER_TASK));
      tasks[task] =
          CompletableFuture.runAsync(() -> store.prefetch(part, now - REACH_MICROS), THREADS);
    }
    return CompletableFuture.allOf(tasks);
  }
}
