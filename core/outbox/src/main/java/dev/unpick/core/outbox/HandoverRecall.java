package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.Recall;
import dev.unpick.core.outbox.NettingMessage.Recalled;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition that has not finished some abandoned rounds may lack its side of their handovers. So
 * it reads the {@link HandoverLog} of each partition of its service, and no repair's step leaves
 * until it has.
 */
final class HandoverRecall {
  private static final long ASK_AGAIN_MICROS = 500_000;

  /**
   * @param since the first epoch whose round was not finished here
   * @param through the last that is abandoned
   * @param unread by partition, how far its log has been read, unless to the end
   */
  private record State(long since, long through, Map<Integer, Long> unread) {}

  private final int self;
  private final Deployment service;
  private final Mailboxes mailboxes;
  private final Register<State> state;

  /** By the receiver's key, the last of its recalled handovers. */
  private final StateTable<String, Entry.Move> takers;

  private long askedAt;

  HandoverRecall(Staging staging, Deployment service, int self, Mailboxes mailboxes) {
    this.self = self;
    this.service = service;
    this.mailboxes = mailboxes;
    state =
        staging.register(
            OutboxStore.NETTING,
            Tables.OutboxNetting.RECALL,
            Codec.json(State.class),
            new State(0, 0, Map.of()));
    takers =
        staging.table(
            OutboxStore.NETTING,
            Tables.OutboxNetting.RECALLED_TAKERS,
            key -> new Encoder().text(key).toBytes(),
            EntryCodec.MOVE);
  }

  void begin(long firstUnfinished, long through) {
    long since = isOpen() ? Math.min(firstUnfinished, state.get().since) : firstUnfinished;
    if (since <= through) {
      var unread = new TreeMap<Integer, Long>();
      for (int index = 0; index < service.partitions(); index++) {
        unread.put(service.firstPartition() + index, 0L);
      }
      state.set(new State(since, through, unread));
    }
  }

  boolean isOpen() {
    return !state.get().unread.isEmpty();
  }

  long through() {
    return state.get().through;
  }

  /** A link may drop what it has been given while it is mended, so questions are repeated. */
  void ask(long now) {
    if (Math.abs(now - askedAt) >= ASK_AGAIN_MICROS) {
      askedAt = now;
      state.get().unread.keySet().stream()
          .filter(peer -> mailboxes.links().backlogTo(peer) == 0)
          .forEach(peer -> mailboxes.send(peer, questionFor(peer)));
    }
  }

  private Recall questionFor(int peer) {
    State now = state.get();
    return new Recall(self, now.since, now.through, now.unread.getOrDefault(peer, Recalled.END));
  }

  /** Shows the page's handovers to a taker, if they were meant for this partition. */
  void take(Recalled page, Consumer<HandoverLog.Item> taker) {
    if (!page.question().equals(questionFor(page.peer()))) {
      return;
    }
    for (HandoverLog.Item item : page.items()) {
      for (String key : item.holding().inherited.values()) {
        Entry.Move last = takers.get(key);
        if (last == null || isLater(item.move(), last)) {
          takers.put(key, item.move());
        }
      }
      if (item.taker().action().partition() == self && !item.isOnlyAKey()) {
        taker.accept(item);
      }
    }
    var unread = new TreeMap<>(state.get().unread);
    unread.compute(page.peer(), (_, _) -> page.next() == Recalled.END ? null : page.next());
    state.set(new State(state.get().since, state.get().through, unread));
    if (unread.containsKey(page.peer())) {
      mailboxes.send(page.peer(), questionFor(page.peer()));
    }
  }

  /** If two partitions had a key at one time, neither lets go of it. */
  private boolean isLater(Entry.Move move, Entry.Move other) {
    return move.pass() == other.pass()
        ? move.to().action().partition() == self
        : move.pass() > other.pass();
  }

  /** The handover by which a key now belongs to another effect than an entry's, if there is one. */
  Entry.@Nullable Move awayFrom(Entry entry, String key) {
    Entry.Move last = through() == 0 ? null : takers.get(key);
    return last == null || isOrigin(last.to(), entry) ? null : last;
  }

  private static boolean isOrigin(EffectId taker, Entry entry) {
    return taker.action().equals(entry.id.action())
        && (entry.id.name() + "#").startsWith(taker.name() + "#");
  }

  /** A key has come back here since. */
  void forget(String key) {
    if (through() != 0) {
      takers.put(key, null);
    }
  }
}
