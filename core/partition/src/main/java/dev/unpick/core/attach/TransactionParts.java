package dev.unpick.core.attach;

import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the actions that are parts of one large transaction, so that they are undone together. */
public final class TransactionParts {
  private final int partition;
  private final History history;
  private List<ActionId> latest = List.of();

  public TransactionParts(int partition, History history) {
    this.partition = partition;
    this.history = history;
  }

  /** All parts, with this one. There are none until the last has been recorded. */
  public List<ActionId> of(Action action) {
    var id = new ActionId(partition, action.position());
    if (latest.contains(id)) {
      return latest;
    }
    Attached.Stands own = placeOf(action);
    if (own == null || (own.part() == 0 && own.last())) {
      return List.of(id);
    }
    // The parts follow each other among their role's actions.
    var request = (Origin.Request) action.origin();
    long role =
        Terms.principal(request.via().isEmpty() ? request.principal() : request.via().getLast());
    var earlier = new ArrayList<Position>();
    for (Position at = action.position();
        at != null && earlier.size() <= own.part();
        at = history.previous(role, Terms.PRESENT, at)) {
      earlier.add(at);
    }
    var all = new ArrayList<>(earlier.reversed());
    if (!addLater(all, role, own)) {
      return List.of();
    }
    latest = all.stream().map(at -> new ActionId(partition, at)).toList();
    return latest;
  }

  /** Returns whether the last is among them. A part is large, so it leaps, and reads only a few. */
  private boolean addLater(List<Position> parts, long role, Attached.Stands from) {
    Attached.Stands reached = from;
    for (int leap = 1; leap > 0 && !reached.last(); ) {
      var passed = new ArrayList<Position>();
      for (Position at = parts.getLast();
          passed.size() < leap && (at = history.next(role, Terms.PRESENT, at)) != null; ) {
        passed.add(at);
      }
      Attached.Stands there = passed.isEmpty() ? null : placeOf(history.live(passed.getLast()));
      if (there != null
          && there.journal() == from.journal()
          && there.number() - there.part() == from.number() - from.part()) {
        parts.addAll(passed);
        reached = there;
        leap *= 2;
      } else {
        leap /= 2;
      }
    }
    return reached.last();
  }

  /** Its input says the same, after all of its rows. */
  private static Attached.@Nullable Stands placeOf(@Nullable Action action) {
    if (action == null || !action.isReported()) {
      return null;
    }
    return action.run().effects().stream()
        .filter(effect -> effect.name().equals(Attached.COMMIT))
        .map(effect -> Json.read(effect.payload(), Attached.Stands.class))
        .findFirst()
        .orElse(null);
  }
}
