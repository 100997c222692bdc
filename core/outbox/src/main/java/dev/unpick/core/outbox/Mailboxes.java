package dev.unpick.core.outbox;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A stored queue of {@link NettingMessage}s from each partition of the service, this one included.
 * A peer may be a step or a whole round ahead, so what it sends is kept until it is wanted.
 */
final class Mailboxes {
  /** In place of a peer: the queue of what anybody sends outside the rounds. */
  static final int NEWS = Integer.MAX_VALUE;

  /** The same for {@link HandoverRecall}, for which rounds wait. */
  static final int RECALLS = NEWS - 1;

  private static final int PAGE_MESSAGES = 128;
  private static final Codec<List<NettingMessage>> PAGE =
      new Codec<>(
          (out, page) -> out.list(page, NettingMessage.CODEC.writer()),
          in -> in.list(NettingMessage.CODEC.reader()));

  private record Slot(int peer, long page) {}

  /** The pages from {@code first} up to {@code end} are still to be read. */
  private record Range(long first, long end) {}

  private final int self;
  private final Staging staging;
  private final Links<List<NettingMessage>> links;
  private final StateTable<Slot, List<NettingMessage>> pages;
  private final Register<Map<Integer, Range>> ranges;
  private final Map<Integer, List<NettingMessage>> outgoing = new TreeMap<>();

  Mailboxes(Staging staging, Outputs post, int self) {
    this.self = self;
    this.staging = staging;
    links = new Links<>(staging, OutboxStore.NETTING, Outbox.LINK, post, PAGE);
    pages =
        staging.table(
            OutboxStore.NETTING,
            Tables.OutboxNetting.MAILBOX_PAGES,
            slot -> new Encoder().number(slot.peer).fixed(slot.page).toBytes(),
            PAGE);
    Codec<Map<Integer, Range>> codec =
        new Codec<>(
            (out, all) -> out.map(all, Encoder::count, (o, r) -> o.number(r.first).number(r.end)),
            in -> new TreeMap<>(in.map(Decoder::count, i -> new Range(i.number(), i.number()))));
    ranges =
        staging.register(
            OutboxStore.NETTING, Tables.OutboxNetting.MAILBOX_RANGES, codec, new TreeMap<>());
  }

  Links<?> links() {
    return links;
  }

  /** Whether something has yet to reach a peer, or news to be read here. */
  boolean hasUndelivered() {
    return range(NEWS).first < range(NEWS).end
        || ranges.get().keySet().stream().anyMatch(peer -> links.backlogTo(peer) > 0);
  }

  void send(int to, NettingMessage message) {
    List<NettingMessage> page = outgoing.computeIfAbsent(to, _ -> new ArrayList<>());
    page.add(message);
    if (page.size() == PAGE_MESSAGES) {
      outgoing.remove(to);
      post(to, page);
    }
  }

  /** Makes what has been sent part of the open batch. */
  void seal() {
    outgoing.forEach(this::post);
    outgoing.clear();
  }

  private void post(int to, List<NettingMessage> page) {
    if (to == self) {
      store(page, self);
    } else {
      links.send(to, page);
    }
  }

  /** Stores what has arrived, as far as one batch has room. */
  void collect() {
    long limit = staging.heldBytes() + QuotaMeter.LIMIT / 4;
    while (links.hasArrivals() && staging.heldBytes() < limit) {
      links.take(this::store);
    }
  }

  private void store(List<NettingMessage> page, int from) {
    page.stream()
        .collect(groupingBy(it -> it.queue(from), TreeMap::new, toList()))
        .forEach(
            (queue, part) -> {
              Range range = range(queue);
              pages.create(new Slot(queue, range.end), part);
              set(queue, new Range(range.first, range.end + 1));
            });
  }

  /**
   * Shows a peer's messages to a reader, in order, until it declines one. That one stays first.
   *
   * @param reader returns whether it has taken the message
   */
  void read(int from, Predicate<NettingMessage> reader) {
    while (range(from).first < range(from).end) {
      var slot = new Slot(from, range(from).first);
      List<NettingMessage> page = Objects.requireNonNull(pages.get(slot));
      for (int next = 0; next < page.size(); next++) {
        if (!reader.test(page.get(next))) {
          if (next > 0) {
            pages.put(slot, List.copyOf(page.subList(next, page.size())));
          }
          return;
        }
      }
      pages.put(slot, null);
      set(from, new Range(slot.page + 1, range(from).end));
    }
  }

  private Range range(int peer) {
    return ranges.get().getOrDefault(peer, new Range(0, 0));
  }

  private void set(int peer, Range range) {
    ranges.get().put(peer, range);
    ranges.set(ranges.get());
  }
}
