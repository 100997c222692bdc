package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.Recall;
import dev.unpick.core.outbox.NettingMessage.Recalled;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Objects;

/**
 * The handovers that this partition has given or taken. No receiver hears of one, so if the other
 * side loses its part, only this can tell it. See {@link HandoverRecall}.
 */
final class HandoverLog {
  private static final int PAGE = 256;

  /** The holding is under its giver's id. */
  record Item(Entry.Move move, Entry holding) {
    static final Codec<Item> CODEC =
        new Codec<>(
            (out, it) -> {
              EntryCodec.MOVE.writer().accept(out, it.move);
              EntryCodec.ENTRY.writer().accept(out, it.holding);
            },
            in ->
                new Item(EntryCodec.MOVE.reader().apply(in), EntryCodec.ENTRY.reader().apply(in)));

    EffectId taker() {
      return move.to();
    }

    /** Entries change in place, and a table keeps the very one that it is given. */
    Item copy() {
      return CODEC.decode(CODEC.encode(this));
    }

    /** One of the {@link UnloggedHandovers} may only say who has a key, and not who gave it. */
    boolean isOnlyAKey() {
      return holding.held == null && holding.operation == null;
    }

    private boolean concerns(int partition) {
      return isOnlyAKey()
          || taker().action().partition() == partition
          || holding.id.action().partition() == partition;
    }
  }

  private record Range(long first, long end) {}

  private final int self;
  private final StateTable<Long, Item> items;
  private final Register<Range> range;

  HandoverLog(Staging staging, int self) {
    this.self = self;
    items =
        staging.table(
            OutboxStore.NETTING,
            Tables.OutboxNetting.HANDOVERS,
            (Long number) -> Keys.of(number),
            Item.CODEC);
    range =
        staging.register(
            OutboxStore.NETTING,
            Tables.OutboxNetting.HANDOVER_RANGE,
            new Codec<>(
                (out, it) -> out.number(it.first).number(it.end),
                in -> new Range(in.number(), in.number())),
            new Range(0, 0));
  }

  /** A round that one partition goes through alone is lost or kept with both of its sides. */
  void add(Rounds.Round round, EffectId taker, Entry holding) {
    if (round.peers.size() > 1 && !holding.inherited.isEmpty()) {
      add(new Item(new Entry.Move(taker, round.pass(), round.repair), holding));
    }
  }

  void add(Item item) {
    items.create(range.get().end, item.copy());
    range.set(new Range(range.get().first, range.get().end + 1));
  }

  Recalled answer(Recall question) {
    var found = new ArrayList<Item>();
    Quota room = Quota.page(PAGE);
    long next = Math.max(question.from(), range.get().first);
    for (; next < range.get().end && !room.isSpent(); next++) {
      Item item = Objects.requireNonNull(items.get(next));
      room.spend(item.holding.chars() + item.holding.answer.length());
      if (Rounds.epochOf(item.move.pass()) >= question.since() && item.concerns(question.asker())) {
        found.add(item.copy());
      }
    }
    return new Recalled(question, self, next < range.get().end ? next : Recalled.END, found);
  }

  /** Drops a page of those whose actions have both expired. */
  void expire(long clock) {
    for (int i = 0; i < PAGE && range.get().first < range.get().end; i++) {
      Item item = Objects.requireNonNull(items.get(range.get().first));
      if (Math.max(item.holding.position().clock(), item.taker().action().position().clock())
          >= clock) {
        return;
      }
      items.put(range.get().first, null);
      range.set(new Range(range.get().first + 1, range.get().end));
    }
  }
}
