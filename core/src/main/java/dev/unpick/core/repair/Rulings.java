package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rulings under which one epoch replays, and the queueing of the actions that they name. */
final class Rulings {
  private final Register<Directive.Brief> brief;
  private final Shelf<Position, Ruling.Verdict> verdicts;
  private final Register<Long> verdictCount;
  private Map<String, List<Ruling.Revoke>> revocations = Map.of();

  Rulings(Staging staging, int space) {
    brief =
        staging.register(
            space,
            'b',
            Codec.json(Directive.Brief.class),
            new Directive.Brief(0, 0, List.of(), List.of(), List.of()));
    verdicts = staging.shelf(space, 'v', Keys::of, HistoryCodec.VERDICT);
    verdictCount = staging.register(space, 'V', Codec.NUMBER, 0L);
    index();
  }

  long repair() {
    return brief.get().repair();
  }

  /** 0 until the coordinator's brief arrives. */
  int count() {
    return brief.get().rulings();
  }

  /** Takes a brief. A later one only adds verdicts to the end. */
  void take(Directive.Brief next, long horizon, WorkQueue queue) {
    if (next.rulings() <= count()) {
      return;
    }
    for (Ruling.Revoke revocation : count() == 0 ? next.changed() : List.<Ruling.Revoke>of()) {
      // An action's clock value is never below its wall time, so nothing earlier can be covered.
      var sweep =
          new Visit.Cursor(
              Terms.principal(revocation.principal()), null, Terms.PRESENT, Visit.Cursor.ENDLESS);
      queue.follow(sweep, Position.before(Math.max(horizon, revocation.sinceMicros())));
    }
    for (Ruling.Verdict verdict :
        next.verdicts().subList(verdictCount.get().intValue(), next.verdicts().size())) {
      Position position = verdict.action().position();
      if (position.clock() >= horizon) {
        verdicts.put(position, after(verdicts.get(position), verdict));
        queue.add(position, Visit.PLAIN);
      }
    }
    verdictCount.set((long) next.verdicts().size());
    brief.set(
        new Directive.Brief(next.repair(), next.rulings(), next.inForce(), List.of(), List.of()));
    index();
  }

  private void index() {
    revocations =
        brief.get().inForce().stream().collect(Collectors.groupingBy(Ruling.Revoke::principal));
  }

  boolean revokes(Action action) {
    return action.origin() instanceof Origin.Request request
        && (revokes(request.principal(), action)
            || request.via().stream().anyMatch(name -> revokes(name, action)));
  }

  private boolean revokes(String name, Action action) {
    for (Ruling.Revoke revocation : revocations.getOrDefault(name, List.of())) {
      if (revocation.covers(action)) {
        return true;
      }
    }
    return false;
  }

  /** The verdict in force on an action, given the one that was. */
  Ruling.@Nullable Verdict verdict(Position position, Ruling.@Nullable Verdict earlier) {
    Ruling.Verdict given = verdictCount.get() == 0 ? null : verdicts.get(position);
    return given == null ? earlier : after(earlier, given);
  }

  boolean replaces(Position position) {
    Ruling.Verdict given = verdictCount.get() == 0 ? null : verdicts.get(position);
    return given != null && !given.input().isEmpty();
  }

  private static Ruling.Verdict after(Ruling.@Nullable Verdict earlier, Ruling.Verdict given) {
    return earlier != null && given.choice() == Ruling.Choice.KEEP && given.input().isEmpty()
        ? new Ruling.Verdict(given.action(), given.choice(), earlier.input(), given.seen())
        : given;
  }
}
