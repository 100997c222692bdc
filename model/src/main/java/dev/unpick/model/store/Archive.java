package dev.unpick.model.store;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's committed history and rows, for tools that read a replica's store directly. */
public final class Archive {
  private final Store store;
  private final RevisionBlocks blocks;

  public Archive(Store store) {
    this.store = store;
    blocks = new RevisionBlocks(store, (_, _) -> null);
  }

  /** A page of live actions as first recorded, after a clock value. Only the last is empty. */
  public List<Action> actions(long afterClock, int limit) {
    return actions(afterClock, Quota.page(limit));
  }

  public List<Action> actions(long afterClock, Quota quota) {
    return store.records(afterClock, quota).stream().map(HistoryCodec.ACTION::decode).toList();
  }

  /** Every action that a repair has touched or created, in position order. */
  public void forEachRevised(Consumer<Revised> visitor) {
    revised().forEachRemaining(visitor);
  }

  /** The same, one at a time. Each is wholly in memory. */
  public Iterator<Revised> revised() {
    var walk = new Walk(Position.START);
    return Stream.generate(walk::next)
        .takeWhile(Objects::nonNull)
        .map(at -> load(at, walk.refs, walk.whole))
        .iterator();
  }

  /** Null unless a repair has touched or created the action at a position. */
  public @Nullable Revised revised(Position position) {
    List<RevisionRef> refs = RevisionPage.of(store, position).refs(position);
    Revised whole = WholeRevisions.get(store, position);
    return refs.isEmpty() ? whole : load(position, refs, whole);
  }

  /** Where the first of them are after a position. */
  public List<Position> revisedPositions(Position after, Quota quota) {
    var found = new ArrayList<Position>();
    var walk = new Walk(after);
    for (Position at; !quota.isSpent() && (at = walk.next()) != null; ) {
      found.add(at);
      quota.spend(walk.wholeBytes);
    }
    return found;
  }

  private Revised load(Position position, List<RevisionRef> refs, @Nullable Revised whole) {
    Revised first = whole;
    byte[] record = first == null && position.isLive() ? store.record(position.clock()) : null;
    if (record != null) {
      first = Revised.never(HistoryCodec.ACTION.decode(record));
    }
    Revised lazy = Objects.requireNonNull(new StoredAction(first, refs, blocks).revised());
    return new Revised(
        lazy.action(),
        lazy.revisions().stream()
            .map(each -> each.with(each.run().withWrites(loaded(each.run().writes()))))
            .toList(),
        lazy.writes() == null ? null : loaded(lazy.writes()));
  }

  private static List<Write> loaded(List<Write> writes) {
    return writes.stream().map(write -> write.withBefore(write.before().loaded())).toList();
  }

  /** Goes over the index and the whole revisions together. */
  private final class Walk {
    private final Iterator<Store.Entry> pages;
    private final Iterator<Store.Entry> wholes;
    private final ArrayDeque<RevisionPage.Item> items = new ArrayDeque<>();
    private final Position after;
    private Store.@Nullable Entry nextWhole;

    // What is stored for the position that was returned last.
    List<RevisionRef> refs = List.of();
    @Nullable Revised whole;
    int wholeBytes;

    Walk(Position after) {
      this.after = after;
      pages = store.entries(Spaces.REVISION_INDEX, Keys.of(after.successor()), null, 4);
      wholes = WholeRevisions.after(store, after);
    }

    @Nullable Position next() {
      while (items.isEmpty() && pages.hasNext()) {
        items.addAll(RevisionPage.CODEC.decode(pages.next().value()).items());
        items.removeIf(item -> !after.isBefore(item.position()));
      }
      nextWhole = nextWhole == null && wholes.hasNext() ? wholes.next() : nextWhole;
      Position indexed = items.isEmpty() ? null : items.getFirst().position();
      Position stored = nextWhole == null ? null : Keys.position(nextWhole.key());
      Position next = Position.earlier(indexed, stored);
      refs = indexed != null && indexed.equals(next) ? items.removeFirst().refs() : List.of();
      byte[] bytes = nextWhole != null && Objects.equals(stored, next) ? nextWhole.value() : null;
      nextWhole = bytes == null ? nextWhole : null;
      whole = bytes == null ? null : HistoryCodec.REVISED.decode(bytes);
      wholeBytes = bytes == null ? 0 : bytes.length;
      return next;
    }
  }

  /** Those, and also the live calls that failed, in position order. It reads all history. */
  public Collection<Revised> revisedOrFailed() {
    var all = new TreeMap<Position, Revised>();
    for (Action action : actions(0, Quota.ofBytes(Long.MAX_VALUE))) {
      if (action.failsUnseen(action.run())) {
        all.put(action.position(), Revised.never(action));
      }
    }
    forEachRevised(revised -> all.put(revised.action().position(), revised));
    return all.values();
  }

  /** Every row with any cell that is not absent, in key order. */
  public void forEachRow(BiConsumer<RowRef, Cells> visitor) {
    store.forEach(
        Spaces.ROWS,
        entry -> visitor.accept(Keys.row(entry.key()), Codec.CELLS.decode(entry.value())));
  }
}
