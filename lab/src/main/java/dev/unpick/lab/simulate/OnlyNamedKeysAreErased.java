package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * An action is marked as erased only if an order has named its key. A write is forbidden only if
 * its partition has also been resumed or restored since that order, and only for a day after the
 * key's erasure.
 */
final class OnlyNamedKeysAreErased implements Checker {
  /** How far two machines' clocks may be apart. */
  private static final long SKEW_MICROS = TimeUnit.SECONDS.toMicros(2);

  private static final long FORBIDDEN_MICROS = TimeUnit.DAYS.toMicros(1) + SKEW_MICROS;

  private record Key(int partition, String name) {}

  private final MemoryCluster cluster;
  private final PrivacyDesk desk;

  /** The true time of each key's last erasure. */
  private final Map<Key, Long> erasedAt = new HashMap<>();

  /** The true time of each group's first message after its last loss. */
  private final Map<Integer, Long> resumedAt = new HashMap<>();

  /** The groups that have gone back, and have sent nothing since. */
  private final Set<Integer> halted = new HashSet<>();

  OnlyNamedKeysAreErased(MemoryCluster cluster, PrivacyDesk desk) {
    this.cluster = cluster;
    this.desk = desk;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append record : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(record.bytes());
      checkMark(partition, action);
      if (action.isErasure()) {
        erasedAt.put(new Key(partition, action.key()), cluster.timeline().now());
      }
    }
    for (Batch.Put put : batch.puts()) {
      if (put.space() == Spaces.REVISED && put.value() != null) {
        checkMark(partition, HistoryCodec.REVISED.decode(put.value()).action());
      }
    }
  }

  private void checkMark(int partition, Action action) {
    require(
        !(action.erased() || action.isErasure())
            || firstNamedAt(new Key(partition, action.key())) != Repairs.NEVER,
        () -> "No order has named the key of " + action);
  }

  private long firstNamedAt(Key key) {
    return desk.firstNamedAt(cluster.catalog().ofPartition(key.partition).name(), key.name);
  }

  @Override
  public void wentBack(int group, long lastClock) {
    halted.add(group);
  }

  @Override
  public void sent(int from, int to, Envelope envelope) {
    if (halted.remove(from)) {
      resumedAt.put(from, cluster.timeline().now());
    }
  }

  @Override
  public void answered(Exchange exchange) {
    if (exchange.command() instanceof Command.Write write
        && exchange.reply() instanceof Reply.Refused refusal
        && refusal.problem() == Problem.FORBIDDEN) {
      var key = new Key(exchange.partition(), RowRef.partitionKey(keyOf(write)));
      require(
          firstNamedAt(key) <= resumedAt.getOrDefault(key.partition, 0L) + SKEW_MICROS,
          () -> "No erasure can have been lost for " + exchange);
      require(
          exchange.sentAt() <= erasedAt.getOrDefault(key, 0L) + FORBIDDEN_MICROS,
          () -> "The last day has had no erasure for " + exchange);
    }
  }

  private static String keyOf(Command.Write write) {
    return switch (write) {
      case Command.Invoke it -> Json.read(it.input(), Blueprint.Job.class).key();
      case Command.Edit it -> it.edit().key();
    };
  }
}
