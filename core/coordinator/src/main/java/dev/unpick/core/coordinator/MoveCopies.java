package dev.unpick.core.coordinator;

import dev.unpick.core.control.MovePage;
import dev.unpick.core.control.Report;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy of each move that a repair may have made outside. If a partition loses that repair, or a
 * restore does, the question about the loss lists them.
 */
final class MoveCopies {
  private static final int LISTED_PER_STEP = 256;

  /** The repair and partition of the copies that a restore has saved from after its time. */
  private static final int RESTORED = 0;

  private record Place(long repair, int partition, long digest) {
    byte[] key() {
      return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
          .putLong(repair)
          .putInt(partition)
          .putLong(digest)
          .array();
    }

    static Place of(long repair, int partition, String text) {
      return new Place(repair, partition, Hashes.of(0, text));
    }
  }

  /** A repair's question has yet to list one partition's moves for another, from a place on. */
  private record Unlisted(long asker, Place from) {
    static final Codec<List<Unlisted>> CODEC =
        new Codec<>(
            (out, all) ->
                out.list(
                    all,
                    (o, it) ->
                        o.number(it.asker)
                            .number(it.from.repair)
                            .count(it.from.partition)
                            .fixed(it.from.digest)),
            in ->
                in.list(
                    i -> new Unlisted(i.number(), new Place(i.number(), i.count(), i.fixed()))));
  }

  private final Staging staging;
  private final RepairStore repairStore;
  private final StateTable<Place, String> copies;
  private final Register<List<Unlisted>> unlisted;

  /** The moves of the repairs before this have expired. */
  private final Register<Long> firstRetained;

  MoveCopies(Staging staging, RepairStore repairStore) {
    this.staging = staging;
    this.repairStore = repairStore;
    copies =
        staging.table(
            Spaces.MOVES, Place::key, new Codec<>((out, it) -> out.text(it), in -> in.text()));
    unlisted =
        staging.register(Spaces.CONTROL, Tables.Control.LOST_MOVES, Unlisted.CODEC, List.of());
    firstRetained = staging.register(Spaces.CONTROL, Tables.Control.FIRST_MOVES, Codec.NUMBER, 1L);
  }

  /** Stores those of a partition's report that its last one did not have. */
  void take(int partition, @Nullable Report last, Report report) {
    List<MovePage.Note> notes = report.moves().notes();
    long known =
        last != null && last.version().tenure() == report.version().tenure()
            ? last.moves().end()
            : 0;
    notes.reversed().stream()
        .limit(Math.max(0, report.moves().end() - known))
        .forEach(it -> copies.put(Place.of(it.repair(), partition, it.text()), it.text()));
  }

  void keepRestored(String text) {
    copies.put(Place.of(RESTORED, RESTORED, text), text);
  }

  void forEach(long repair, Consumer<String> visitor) {
    copies.visit(
        Keys.of(repair),
        Keys.of(repair + 1),
        LISTED_PER_STEP,
        found -> {
          visitor.accept(found.value());
          return true;
        });
  }

  boolean hasAny(long repair) {
    return !copies.scan(Keys.of(repair), Keys.of(repair + 1), 1).isEmpty();
  }

  boolean hasRestored() {
    return !from(new Place(RESTORED, RESTORED, 0), 1).isEmpty();
  }

  void listRestored(long asker) {
    list(asker, RESTORED, RESTORED);
  }

  /** Has a repair's question about a loss list what a partition may have sent for another. */
  void list(long asker, long repair, int partition) {
    var first = new Place(repair, partition, 0);
    if (!from(first, 1).isEmpty()) {
      var all = new ArrayList<>(unlisted.get());
      all.add(new Unlisted(asker, first));
      unlisted.set(all);
    }
  }

  /** Call it in each step. */
  void listSome(long now) {
    if (unlisted.get().isEmpty()) {
      return;
    }
    var rest = new ArrayList<>(unlisted.get());
    for (int room = LISTED_PER_STEP; room > 0 && !rest.isEmpty(); ) {
      Unlisted next = rest.removeLast();
      for (String text : from(next.from, room + 1)) {
        Place place = Place.of(next.from.repair, next.from.partition, text);
        if (room-- == 0) {
          rest.add(new Unlisted(next.asker, place));
        } else {
          repairStore.questions().add(LossQuestions.of(next.asker), null, text, now);
          if (place.repair == RESTORED) {
            copies.put(place, null);
          }
        }
      }
    }
    unlisted.set(rest);
  }

  private List<String> from(Place first, int limit) {
    var end = new Place(first.repair, first.partition + 1, 0);
    return copies.scan(first.key(), end.key(), limit).stream()
        .map(StateTable.Found::value)
        .toList();
  }

  void expireBefore(long horizon) {
    long first = firstRetained.get();
    while (hasEndedBefore(repairStore.find(first), horizon)) {
      first++;
    }
    if (first > firstRetained.get() && unlisted.get().isEmpty()) {
      firstRetained.set(first);
      staging.clearBelow(Spaces.MOVES, Keys.of(first));
    }
  }

  private static boolean hasEndedBefore(@Nullable Repair repair, long horizon) {
    return repair != null && !repair.isActive() && repair.doneMicros < horizon;
  }
}
