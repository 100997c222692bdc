package dev.unpick.core.coordinator;

import dev.unpick.core.Output;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The revocations whose directives wait for their pages. If that takes long, as behind a large
 * order, the partitions are told to refuse their agents meanwhile.
 */
final class HeldBlocks {
  private static final long PATIENCE_MICROS = 100_000;

  private record Held(long place, EarlyOrder order) {}

  private final List<EarlyOrder> ofThisDrain = new ArrayList<>();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  void add(EarlyOrder order) {
    ofThisDrain.add(order);
  }

  /** Call it in each drain, once its page is made. Each order is sent once at most. */
  List<Output> send(UncopiedPages pages, List<Integer> partitions, long now) {
    ofThisDrain.forEach(order -> held.add(new Held(pages.end(), order)));
    ofThisDrain.clear();
    while (!held.isEmpty() && held.element().place <= pages.copiedThrough()) {
      held.remove();
    }
    if (held.isEmpty() || Math.abs(now - held.element().order.atMicros()) < PATIENCE_MICROS) {
      return List.of();
    }
    Frame bar = new Frame.Books(new BookMessage.Bar(held.stream().map(Held::order).toList()));
    held.clear();
    byte[] message = Envelope.CODEC.encode(new Envelope(Catalog.COORDINATOR, List.of(bar)));
    return partitions.stream().<Output>map(it -> new Output.Send(it, message)).toList();
  }
}
