package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * What one repair does to the revocations in force.
 *
 * @param after the principals that it names, as they will be when it is done
 */
record RevocationDelta(
    List<PrincipalState> after, List<Ruling.Revoke> added, List<Ruling.Revoke> ended) {
  static RevocationDelta of(Repair repair, Revocations before) {
    var states = new LinkedHashMap<String, PrincipalState>();
    var ended = new ArrayList<Ruling.Revoke>();
    for (Ruling ruling : repair.rulings) {
      if (ruling instanceof Ruling.OnPrincipal named) {
        PrincipalState state = states.computeIfAbsent(named.principal(), before::of);
        states.put(
            named.principal(),
            switch (named) {
              case Ruling.Revoke revocation -> {
                var inForce = new ArrayList<>(state.inForce());
                inForce.add(new PrincipalState.InForce(repair.id, revocation));
                yield state.with(inForce);
              }
              case Ruling.Retract retraction ->
                  end(state, each -> each.repair() == retraction.repair(), ended);
              case Ruling.Unblock(_, long lastClock) ->
                  lastClock == 0
                      ? state
                      : state
                          .unblock()
                          .with(
                              state.inForce().stream()
                                  .map(
                                      each ->
                                          new PrincipalState.InForce(
                                              each.repair(), each.revocation().endedAt(lastClock)))
                                  .toList());
              case Ruling.Reinstate _ -> {
                PrincipalState clear = end(state, _ -> true, ended);
                yield repair.mayUnblock(state) ? clear.unblock() : clear;
              }
            });
      }
    }
    return new RevocationDelta(
        List.copyOf(states.values()), repair.rulingsOf(Ruling.Revoke.class), ended);
  }

  private static PrincipalState end(
      PrincipalState state, Predicate<PrincipalState.InForce> ends, List<Ruling.Revoke> ended) {
    state.inForce().stream().filter(ends).forEach(each -> ended.add(each.revocation()));
    return state.with(state.inForce().stream().filter(ends.negate()).toList());
  }

  List<Ruling.Revoke> changed() {
    var changed = new ArrayList<>(ended);
    changed.addAll(added);
    return changed;
  }
}
