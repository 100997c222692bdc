package dev.unpick.node.replica;

import dev.unpick.core.state.Timestamps;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.replication.link.Links;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The latest time by which any node can have dated an action. Every node tells the coordinator's
 * nodes its time each second, so a revocation can be dated after all earlier work without asking
 * anybody. A clock that falls silent is taken to run on. See journal/dating-a-revocation.md.
 */
final class FastestClock implements Links.Service {
  /** A reading that was delayed is too low, so the highest of this many counts. */
  private static final int READINGS = 10;

  private final String self;
  private final LongSupplier monotonicMicros;

  /** By node, how far its time was ahead of the monotonic one. */
  private final Map<String, Deque<Long>> leads = new HashMap<>();

  /** A partition's dates do not go back with a clock that is put right. */
  private long highestMicros;

  private Set<String> members = Set.of();

  FastestClock(String self, LongSupplier monotonicMicros) {
    this.self = self;
    this.monotonicMicros = monotonicMicros;
  }

  /** Notes this node's time, and returns the message that tells of all the clocks that it knows. */
  synchronized byte[] tell(long ownMicros) {
    note(self, ownMicros);
    var times = new TreeMap<String, Long>();
    leads.keySet().forEach(node -> times.put(node, timeOf(node)));
    times.put(self, ownMicros);
    return new Encoder().map(times, Encoder::text, Encoder::number).toBytes();
  }

  /** Hearsay counts only until a node speaks for itself, or an old reading would go round. */
  @Override
  public synchronized void handle(String peer, byte[] message, Consumer<byte[]> respond) {
    new Decoder(message)
        .map(Decoder::text, Decoder::number)
        .forEach(
            (node, micros) -> {
              if (node.equals(peer) || !leads.containsKey(node)) {
                note(node, micros);
              }
            });
  }

  /** Notes the cluster's nodes, and forgets those that have left. */
  synchronized void retain(Set<String> nodes) {
    members = Set.copyOf(nodes);
    leads.keySet().retainAll(nodes);
  }

  synchronized long micros() {
    return leads.keySet().stream().mapToLong(this::timeOf).reduce(highestMicros, Math::max);
  }

  /** The commands, with each revocation dated by the fastest clock. */
  List<Command> date(List<? extends Command> commands) {
    return commands.stream()
        .<Command>map(command -> command instanceof Control.Revoke order ? date(order) : command)
        .toList();
  }

  /** A clock that nobody here has heard may be as far ahead as that of any node that can link. */
  private synchronized Control.Revoke date(Control.Revoke order) {
    LongSummaryStatistics times =
        leads.keySet().stream().mapToLong(this::timeOf).summaryStatistics();
    if (times.getCount() == 0) {
      return order;
    }
    long unknown = leads.keySet().containsAll(members) ? 0 : Timestamps.MAX_SKEW_MICROS;
    return order.notBefore(Math.max(micros(), times.getMin() + unknown));
  }

  private void note(String node, long micros) {
    Deque<Long> readings = leads.computeIfAbsent(node, _ -> new ArrayDeque<>());
    readings.addLast(micros - monotonicMicros.getAsLong());
    highestMicros = Math.max(highestMicros, timeOf(node));
    if (readings.size() > READINGS) {
      readings.removeFirst();
    }
  }

  private long timeOf(String node) {
    return monotonicMicros.getAsLong() + Collections.max(leads.get(node));
  }
}
