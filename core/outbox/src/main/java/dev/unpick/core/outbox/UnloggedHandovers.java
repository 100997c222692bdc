package dev.unpick.core.outbox;

import dev.unpick.core.outbox.HandoverLog.Item;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Releases up to 0.6.0 kept no {@link HandoverLog}. Their entries show what they have given and
 * what they hold, so one pass over those fills the log in, when a recall first reaches that far.
 */
public final class UnloggedHandovers {
  private static final int ENTRIES_PER_PUMP = 256;

  /**
   * @param pass the last that an earlier release had taken handovers of
   * @param abandoned the last epoch whose round it had abandoned, until that is recalled
   * @param nextKey where the pass over the entries goes on, or null if it need not
   */
  private record State(long pass, long abandoned, @Nullable String nextKey) {}

  private final Staging staging;
  private final OutboxStore store;
  private final Kinds kinds;
  private final Results results;
  private final Family family;
  private final Register<State> state;

  UnloggedHandovers(OutboxParts parts) {
    staging = parts.staging;
    store = parts.store;
    kinds = parts.kinds;
    results = parts.results;
    family = parts.reconciler.family;
    state = stateIn(staging);
  }

  private static Register<State> stateIn(Staging staging) {
    return staging.register(
        OutboxStore.NETTING,
        Tables.OutboxNetting.UNLOGGED,
        Codec.json(State.class),
        new State(0, 0, null));
  }

  /** Call it when a partition's store is converted. */
  public static void endHere(Staging staging, int partition) {
    var rounds = new Rounds(staging, partition);
    stateIn(staging).set(new State(rounds.lastTakenPass(), rounds.abandonedThrough(), ""));
  }

  /** The last epoch of which an earlier release's resume may have lost handovers here, or 0. */
  long takeLostEpoch() {
    State now = state.get();
    if (now.abandoned != 0) {
      state.set(new State(now.pass, 0, now.nextKey));
    }
    return store.losses() == 0 ? 0 : now.abandoned;
  }

  /** Whether the log lacks handovers from an epoch on. */
  boolean areMissing(long since) {
    return state.get().nextKey != null && since <= Rounds.epochOf(state.get().pass + 1);
  }

  void findSome(Consumer<Item> log) {
    State now = state.get();
    byte[] from = HexFormat.of().parseHex(Objects.requireNonNull(now.nextKey));
    List<Store.Entry> page =
        staging.store().scan(OutboxStore.ENTRIES, from, null, Quota.page(ENTRIES_PER_PUMP));
    for (Entry entry :
        store.retained(page.stream().map(it -> EntryCodec.ENTRY.decode(it.value()).id).toList())) {
      findTaken(entry, log);
      entry.transfers.moves().forEach((key, move) -> findGiven(entry, key, move, log));
    }
    String next = page.isEmpty() ? null : HexFormat.of().formatHex(page.getLast().key()) + "00";
    state.set(new State(now.pass, now.abandoned, next));
  }

  /**
   * A taker has no note of its giver or of the pass. It can only say that it had the key by then.
   */
  private void findTaken(Entry entry, Consumer<Item> log) {
    int number =
        entry.held != null
            ? entry.heldOperation
            : entry.operation != null ? entry.operation.number : Entry.NONE;
    String key = entry.inherited.get(number);
    if (key != null && (entry.isAnothers(number) || entry.transfers.repair() != 0)) {
      var claim = new Entry(entry.id);
      claim.heldOperation = claim.inherit(key);
      log.accept(
          new Item(new Entry.Move(entry.id, state.get().pass, entry.transfers.repair()), claim));
    }
  }

  /** The payload is the one that the repair found. Whoever recalls it asks what stands. */
  private void findGiven(Entry giver, String key, Entry.Move move, Consumer<Item> log) {
    boolean asksItself =
        family.of(giver).stream().anyMatch(it -> move.to().equals(it.transfers.taker()));
    if (move.pass() > state.get().pass + 1 || asksItself || giver.listings.isEmpty()) {
      return;
    }
    Run.Effect sent =
        Objects.requireNonNullElse(giver.listing(move.repair()), giver.listings.getLast())
            .subject();
    var holding = new Entry(giver.id);
    holding.held = sent;
    holding.heldOperation = holding.inherit(key);
    holding.answer = results.firstAnswer(giver);
    holding.release = kinds.releaseOf(giver, sent);
    log.accept(new Item(move, holding));
  }
}
