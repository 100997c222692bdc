package dev.unpick.core.repair;

import dev.unpick.core.repair.RepairQueue.Queued;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The far end of a {@link RepairQueue} that has outgrown its memory. It lies in the store, by
 * position. See journal/far-visits.md.
 */
final class FarVisits {
  private static final char TAG = Tables.Epoch.FAR_VISITS;
  private static final byte[] END = {TAG + 1};
  private static final int POSITIONS_PER_READ = 256;
  private static final Codec<List<Queued>> CODEC =
      new Codec<>(
          (out, visits) -> out.list(visits, Queued.CODEC.writer()),
          in -> in.list(Queued.CODEC.reader()));

  /** A position has one visit for each key at most. */
  private final StateTable<Position, List<Queued>> table;

  private Position first = Position.END;

  FarVisits(Staging staging, long epoch) {
    table = staging.table(Spaces.ofEpoch(epoch), TAG, Keys::of, CODEC);
    table
        .scan(new byte[] {TAG}, END, 1)
        .forEach(found -> first = found.value().getFirst().position());
  }

  /** The end if there is none. */
  Position first() {
    return first;
  }

  boolean isEmpty() {
    return first.equals(Position.END);
  }

  List<Queued> at(Position position) {
    return position.isBefore(first)
        ? List.of()
        : Objects.requireNonNullElse(table.read(position), List.of());
  }

  /** See {@link RepairQueue#add(OpenKey, Position, Visit, boolean)}. */
  void add(String key, Position position, Visit visit, boolean older) {
    var visits = new ArrayList<Queued>(1);
    Visit merged = visit;
    for (Queued other : at(position)) {
      if (other.key().equals(key)) {
        merged = other.visit().plus(visit, older);
      } else {
        visits.add(other);
      }
    }
    visits.add(new Queued(key, position, merged.unloaded()));
    table.put(position, visits);
    first = Position.min(first, position);
  }

  /** Removes all visits of the first positions. */
  List<Queued> removeFirst(Quota quota) {
    var removed = new ArrayList<Queued>();
    byte[] from = Staging.tagged(TAG, Keys.of(first));
    first = Position.END;
    table.visit(
        from,
        END,
        POSITIONS_PER_READ,
        found -> {
          if (quota.isSpent()) {
            first = found.value().getFirst().position();
            return false;
          }
          found.value().forEach(queued -> quota.spend(queued.visit().weight()));
          removed.addAll(found.value());
          return true;
        });
    removed.forEach(queued -> table.put(queued.position(), null));
    return removed;
  }
}
