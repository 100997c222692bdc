package dev.unpick.core.replay;

import dev.unpick.core.exec.CallPlaces;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.StoredAction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is published about one action. A call that replays have moved has been at several
 * positions of its key, and at most one of them at a time. Wherever it is now, it has the rulings,
 * the questions, the results and the serial numbers that it had at the others.
 */
final class Lineage {
  /** A revision, and the position of the action that has it. */
  private record Stay(Position position, Revision revision) {}

  private final Revised own;
  private final Action first;

  /** Null if the action has been nowhere else. */
  private final @Nullable List<Stay> stays;

  private final Revised past;
  private final List<Position> positions;
  private @Nullable CallPlaces places;

  private Lineage(Revised own, Action first, @Nullable List<Stay> stays, List<Position> positions) {
    this.positions = positions;
    this.own = own;
    this.first = first;
    this.stays = stays;
    past =
        stays == null
            ? own
            : new Revised(
                own.action().with(adopt(first.position(), first.run())),
                stays.stream()
                    .map(stay -> stay.revision.with(adopt(stay.position, stay.revision.run())))
                    .toList(),
                null);
  }

  /** An action by itself, whether or not it has been elsewhere. */
  static Lineage alone(Revised own) {
    Action action = own.action();
    return new Lineage(
        own,
        action,
        null,
        action.aliases().isEmpty()
            ? List.of(action.position())
            : Stream.concat(Stream.of(action.position()), action.aliases().stream()).toList());
  }

  static Lineage of(KeyView view, Revised own) {
    Action action = own.action();
    if (!(action.origin() instanceof Origin.Called)) {
      return alone(own);
    }
    Origin.Home home = action.home();
    List<Position> positions = view.history().placesOf(home.position());
    if (positions.size() == 1 && !action.hasMoved()) {
      return alone(own);
    }
    Action first = action;
    var known = new TreeSet<>(List.of(action.position()));
    known.addAll(action.aliases());
    var byEpoch = new TreeMap<Long, List<Stay>>();
    for (Position position : positions) {
      StoredAction stored = view.stored(position, null);
      Revised other = stored.revised();
      if (other == null) {
        known.add(
            position); // Only a draft has had it there, and an order on that plan may name it.
      } else if (other.action().home().equals(home)) {
        known.add(position);
        known.addAll(other.action().aliases());
        first = position.equals(home.position()) ? other.action() : first;
        for (int index = 0; index < other.revisions().size(); index++) {
          Revision revision = other.revisions().get(index);
          // The key may have switched since this repair withdrew the call from where it was.
          long epoch = stored.epochOf(index);
          if (epoch == 0
              ? revision.repair() != view.setting.rulings().repair()
              : epoch != view.setting.epoch()) {
            byEpoch
                .computeIfAbsent(epoch, _ -> new ArrayList<>(2))
                .add(new Stay(position, revision));
          }
        }
      }
    }
    return new Lineage(own, first, follow(first.position(), byEpoch.values()), List.copyOf(known));
  }

  /** Leaves out the revisions of the positions that the call had left. */
  private static List<Stay> follow(Position home, Collection<List<Stay>> epochs) {
    var stays = new ArrayList<Stay>();
    Position at = home;
    for (List<Stay> epoch : epochs) {
      for (Stay stay : epoch) {
        at = stay.revision.offered() == null ? at : stay.position;
      }
      for (Stay stay : epoch) {
        if (stay.position.equals(at)) {
          stays.add(stay);
        }
      }
    }
    return stays;
  }

  /** What history has at this position. */
  Revised own() {
    return own;
  }

  /** Every position that it has had, and its aliases. An order may name any of them. */
  List<Position> positions() {
    return positions;
  }

  /** The action, as if it had always been at this position. */
  Revised past() {
    return past;
  }

  /** Whether what stands of it is at another position. */
  boolean comesFromElsewhere() {
    Position last = stays == null || stays.isEmpty() ? first.position() : stays.getLast().position;
    return !last.equals(own.action().position());
  }

  /** A new run, with its calls in their places. */
  Run place(Run run) {
    if (run.calls().isEmpty()) {
      return run;
    }
    if (places == null) {
      Position here = own.action().position();
      places = new CallPlaces(here).add(first.position(), first.run());
      if (stays == null) {
        for (Revision revision : own.revisions()) {
          places.add(here, revision.run());
        }
      } else {
        for (Stay stay : stays) {
          places.add(stay.position, stay.revision.run());
        }
      }
    }
    return places.place(run);
  }

  /** A run from another position makes its calls from this one, and looks rows up as of it. */
  private Run adopt(Position position, Run run) {
    Action action = own.action();
    if (position.equals(action.position())) {
      return run;
    }
    Reads reads = action.admit(run).reads();
    List<Reads.Remote> remotes =
        reads.remotes().stream()
            .map(
                read ->
                    new Reads.Remote(
                        read.partition(),
                        read.row(),
                        action.readPoint(read.partition(), read.row()),
                        read.mask(),
                        read.values(),
                        false))
            .toList();
    return place(action.admit(run))
        .withReads(run.input(), new Reads(reads.rows(), reads.guards(), reads.scans(), remotes));
  }
}
