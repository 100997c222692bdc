package dev.unpick.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that replays have moved. Each is one action at whichever position it has, so it is
 * judged with all that it has been at the others.
 */
final class Moves {
  private record Stay(Position position, Revision revision) {}

  private final ActionTable<Position> homes;

  /** By a name that a new call would have under another place of an ancestor, its own. */
  private final ActionTable<Position> aliases;

  /** By home, the records at all positions, that of the home first. */
  private final ActionTable<List<Revised>> records;

  private final List<Store> stores;

  Moves(List<Store> stores, Scratch scratch) {
    var position = new Codec<Position>(Encoder::position, Decoder::position);
    homes = new ActionTable<>(scratch, position);
    aliases = new ActionTable<>(scratch, position);
    records = ActionTable.ofLists(scratch, HistoryCodec.REVISED);
    this.stores = stores;
    IntStream.range(0, stores.size())
        .parallel()
        .forEach(index -> find(index + 1, stores.get(index)));
  }

  private void find(int partition, Store store) {
    var archive = new Archive(store);
    archive.forEachRevised(
        revised -> {
          Action action = revised.action();
          Revised first = action.hasMoved() ? at(action.home().position(), archive) : null;
          if (first != null || !action.aliases().isEmpty()) {
            note(partition, revised, first);
          }
        });
  }

  private synchronized void note(int partition, Revised revised, @Nullable Revised first) {
    Action action = revised.action();
    var home = new ActionId(partition, action.home().position());
    action.aliases().forEach(it -> aliases.put(new ActionId(partition, it), home.position()));
    if (first != null) {
      for (Position place : List.of(home.position(), action.position(), action.position().name())) {
        homes.put(new ActionId(partition, place), home.position());
      }
      var all = new ArrayList<>(records.get(home).orElse(List.of(first)));
      all.add(revised);
      records.put(home, all);
    }
  }

  /** A call that was withdrawn before it could run has no revision. */
  private static @Nullable Revised at(Position position, Archive archive) {
    Revised revised = archive.revised(position);
    return revised != null
        ? revised
        : archive.actions(position.clock() - 1, 1).stream()
            .filter(action -> action.position().equals(position))
            .map(Revised::never)
            .findFirst()
            .orElse(null);
  }

  @Nullable Action action(ActionId id) {
    Revised found = at(id.position(), new Archive(stores.get(id.partition() - 1)));
    return found == null ? null : found.action();
  }

  /** Where a call first ran. Any other action is its own home. */
  ActionId homeOf(ActionId action) {
    return homes.get(action).map(home -> new ActionId(action.partition(), home)).orElse(action);
  }

  /** The same for a place that only a draft had given it, where an order may have named it. */
  ActionId nameOf(ActionId action) {
    if (action.position().isLive()) {
      return action;
    }
    var name = new ActionId(action.partition(), action.position().name());
    return new ActionId(
        action.partition(), aliases.get(name).orElse(homeOf(name).position()).name());
  }

  /** The call as it first ran, or null if it has never moved. */
  @Nullable Action original(ActionId action) {
    return records.get(homeOf(action)).map(all -> all.getFirst().action()).orElse(null);
  }

  /** The subject, as if it had always been where it is. */
  Subject whole(Subject subject, Rulings rulings) {
    Action original = original(subject.id());
    if (original == null || subject.offered() == null) {
      return subject;
    }
    var byRepair = new TreeMap<Long, List<Stay>>();
    for (Revised place : records.get(homeOf(subject.id())).orElseThrow()) {
      for (Revision revision : place.revisions()) {
        byRepair
            .computeIfAbsent(rulings.order(revision.repair()), _ -> new ArrayList<>())
            .add(new Stay(place.action().position(), revision));
      }
    }
    Action here = subject.action();
    Position at = original.position();
    var revisions = new ArrayList<Revision>();
    for (List<Stay> stays : byRepair.tailMap(0L, false).values()) {
      for (Stay stay : stays) {
        at = stay.revision.offered() != null ? stay.position : at;
      }
      for (Stay stay : stays) {
        if (stay.position.equals(at)) {
          revisions.add(stay.revision.with(seenFrom(here, stay.revision.run())));
        }
      }
    }
    var recorded =
        new Revised(
            here.with(seenFrom(here, original.run())), revisions, subject.recorded().writes());
    return new Subject(subject.partition(), recorded, subject.offered());
  }

  private static Run seenFrom(Action here, Run run) {
    Reads reads = here.admit(run).reads();
    List<Reads.Remote> lookUps =
        reads.remotes().stream()
            .map(
                it ->
                    new Reads.Remote(
                        it.partition(),
                        it.row(),
                        here.readPoint(it.partition(), it.row()),
                        it.mask(),
                        it.values(),
                        it.cited()))
            .toList();
    return here.admit(run)
        .withReads(run.input(), new Reads(reads.rows(), reads.guards(), reads.scans(), lookUps));
  }
}
