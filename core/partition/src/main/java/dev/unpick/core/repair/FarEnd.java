package dev.unpick.core.repair;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * The far end of a queue that has outgrown its memory. It lies in the store, by position. See
 * journal/far-visits.md.
 */
final class FarEnd<T> {
  private static final int POSITIONS_PER_READ = 256;

  private final char tag;
  private final StateTable<Position, List<T>> table;
  private Position first = Position.END;

  FarEnd(Staging staging, int space, char tag, Codec<T> codec) {
    this.tag = tag;
    table =
        staging.table(
            space,
            tag,
            Keys::of,
            new Codec<>(
                (out, items) -> out.list(items, codec.writer()), in -> in.list(codec.reader())));
    table.scan(new byte[] {(byte) tag}, end(), 1).forEach(found -> first = positionOf(found));
  }

  private byte[] end() {
    return new byte[] {(byte) (tag + 1)};
  }

  private static Position positionOf(StateTable.Found<?> found) {
    return Keys.position(Staging.untagged(found.key()));
  }

  /** The end if there is none. */
  Position first() {
    return first;
  }

  boolean isEmpty() {
    return first.equals(Position.END);
  }

  List<T> at(Position position) {
    return position.isBefore(first)
        ? List.of()
        : Objects.requireNonNullElse(table.read(position), List.of());
  }

  /** Replaces a position's items with at least one. */
  void put(Position position, List<T> items) {
    table.put(position, items);
    first = Position.min(first, position);
  }

  /** Removes all items of the first positions. */
  List<T> removeFirst(Quota quota, ToLongFunction<T> weight) {
    var positions = new ArrayList<Position>();
    var removed = new ArrayList<T>();
    byte[] from = Staging.tagged(tag, Keys.of(first));
    first = Position.END;
    table.visit(
        from,
        end(),
        POSITIONS_PER_READ,
        found -> {
          if (quota.isSpent()) {
            first = positionOf(found);
            return false;
          }
          positions.add(positionOf(found));
          found.value().forEach(item -> quota.spend(weight.applyAsLong(item)));
          removed.addAll(found.value());
          return true;
        });
    positions.forEach(position -> table.put(position, null));
    return removed;
  }
}
