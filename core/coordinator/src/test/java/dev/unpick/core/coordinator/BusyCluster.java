package dev.unpick.core.coordinator;

import com.sun.management.ThreadMXBean;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.Sheet;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.link.Bundle;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Service;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A real coordinator behind a queue, as on a node, and {@link BusyPartition}s on nodes. Time is
 * fake, and passes in turns of 10 ms.
 */
final class BusyCluster {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long TURN_MICROS = 10_000;
  private static final long BEAT_MICROS = 250_000;
  private static final int PER_NODE = 100;
  private static final int PER_SERVICE = 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Arrival(byte[] bundle, long at) {}

  final List<BusyPartition> partitions;
  final Set<Integer> lostNodes = new HashSet<>();
  private final MemoryStore store = new MemoryStore();
  private final Coordinator coordinator;
  private final Queue<Arrival> inbox = new ArrayDeque<>();

  /** A node passes these in first, and a keeper's commit takes less than a turn. */
  private final Queue<byte[]> aboutKeptPages = new ArrayDeque<>();

  private @Nullable Reply reply;
  long now = 1_893_456_000_000_000L;

  /** How many bundles the coordinator reads in a turn. */
  int pace = Integer.MAX_VALUE;

  // What the coordinator has done.
  long allocatedBytes;
  long messages;
  long directives;

  /** Each partition writes to all others of its service. */
  BusyCluster(int count) {
    var catalog = new Catalog();
    for (int service = 0; service < count / PER_SERVICE; service++) {
      catalog = catalog.add(Service.named("shop" + service).build(), PER_SERVICE);
    }
    partitions = IntStream.rangeClosed(1, count).mapToObj(BusyPartition::new).toList();
    for (BusyPartition each : partitions) {
      int first = (each.number - 1) / PER_SERVICE * PER_SERVICE;
      each.peers.addAll(partitions.subList(first, first + PER_SERVICE));
      each.peers.remove(each);
    }
    coordinator = new Coordinator(catalog, Settings.defaults("test"), store, 1, now);
    coordinator.checkBacklogWith(this::unreadMicros);
    runFor(1_000_000);
  }

  long unreadMicros() {
    return inbox.isEmpty() ? 0 : now - inbox.element().at;
  }

  RepairView order(Control order) {
    count(
        () -> {
          coordinator.submit(1, order, now);
          return order;
        });
    reply = null;
    drain();
    while (reply == null) {
      runFor(TURN_MICROS);
    }
    return ((Reply.Repairs) Objects.requireNonNull(reply)).repairs().getFirst();
  }

  void runFor(long micros) {
    for (long end = now + micros; now < end; ) {
      now += TURN_MICROS;
      IntStream.range(0, partitions.size() / PER_NODE)
          .filter(node -> !lostNodes.contains(node))
          .forEach(this::post);
      for (int left = pace; left > 0 && !inbox.isEmpty(); left--) {
        byte[] bundle = inbox.remove().bundle;
        count(
            () -> {
              coordinator.receive(bundle, now);
              return bundle;
            });
      }
      drain();
    }
  }

  private void post(int node) {
    List<BusyPartition> led = partitions.subList(node * PER_NODE, (node + 1) * PER_NODE);
    var items = new ArrayList<Bundle.Item>();
    for (BusyPartition each : led) {
      byte[] message = each.report(now);
      if (message != null) {
        items.add(new Bundle.Item(each.number, message));
      }
    }
    boolean beats = now % BEAT_MICROS == 0;
    if (beats || !items.isEmpty()) {
      List<Integer> leading = beats ? led.stream().map(it -> it.number).toList() : List.of();
      inbox.add(new Arrival(Bundle.CODEC.encode(new Bundle("n" + node, leading, items)), now));
      messages += items.size();
    }
  }

  private void drain() {
    Ready ready = count(() -> coordinator.drain(now));
    if (ready.batch() != null) {
      var _ = store.apply(ready.batch());
      coordinator.committed(ready.batch().id());
    }
    for (Output output : ready.outputs()) {
      switch (output) {
        case Output.Respond respond -> reply = respond.reply();
        case Output.Send send -> deliver(send.group(), send.message());
        case Output.ToNode toNode ->
            Bundle.CODEC
                .decode(toNode.bundle())
                .items()
                .forEach(item -> deliver(item.partition(), item.envelope()));
        case Output.Dispatch _ -> throw new AssertionError("The coordinator has no effects");
      }
    }
    if (!aboutKeptPages.isEmpty()) {
      aboutKeptPages.forEach(message -> coordinator.receive(message, now));
      aboutKeptPages.clear();
      drain();
    }
  }

  private void deliver(int partition, byte[] message) {
    for (Frame frame : Envelope.CODEC.decode(message).frames()) {
      if (frame instanceof Frame.Control control) {
        directives++;
        partitions.get(partition - 1).obey(ControlCodec.DIRECTIVE.decode(control.bytes()), now);
      } else if (frame instanceof Frame.Books(BookMessage.Keep keep)) {
        acknowledge(partition, keep);
      }
    }
  }

  private void acknowledge(int partition, BookMessage.Keep keep) {
    int node = (partition - 1) / PER_NODE;
    if (!lostNodes.contains(node)) {
      Sheet last = keep.sheets().getLast();
      Frame kept = new Frame.Books(new BookMessage.Kept(keep.after(), last.place(), last.id()));
      aboutKeptPages.add(Envelope.CODEC.encode(new Envelope(partition, List.of(kept))));
    }
  }

  static long allocatedSoFar() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }

  private <T> T count(Supplier<T> work) {
    long before = allocatedSoFar();
    T result = work.get();
    allocatedBytes += allocatedSoFar() - before;
    return result;
  }
}
