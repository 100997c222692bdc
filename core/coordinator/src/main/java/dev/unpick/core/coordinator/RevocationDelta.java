package dev.unpick.core.coordinator;

import dev.unpick.core.coordinator.Reinstated.Ended;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.PrincipalState.InForce;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What one repair does to the revocations in force, and to those that may come back. */
final class RevocationDelta {
  private final Map<String, PrincipalState> states = new LinkedHashMap<>();
  private final Map<String, List<Ended>> reinstated = new LinkedHashMap<>();
  private final List<Ruling.Revoke> changed = new ArrayList<>();
  private final Repair repair;

  /** A repair that is withheld may yet be stopped, so it unblocks nobody. */
  private final boolean withheld;

  RevocationDelta(Repair repair, boolean withheld, Revocations before, Reinstated earlier) {
    this.repair = repair;
    this.withheld = withheld;
    if (repair.endedBefore) {
      return;
    }
    for (Ruling.OnPrincipal ruling : repair.rulingsOf(Ruling.OnPrincipal.class)) {
      String name = ruling.principal();
      PrincipalState state = states.computeIfAbsent(name, before::of);
      var inForce = new ArrayList<>(state.inForce());
      List<Ended> ended = reinstated.computeIfAbsent(name, _ -> new ArrayList<>(earlier.of(name)));
      follow(ruling, inForce, ended);
      states.put(name, (unblocks(ruling, state) ? state.unblock() : state).with(inForce));
    }
  }

  private boolean unblocks(Ruling.OnPrincipal ruling, PrincipalState state) {
    return ruling instanceof Ruling.Unblock(_, long lastClock)
        ? lastClock != 0
        : ruling instanceof Ruling.Reinstate && !withheld && repair.mayUnblock(state);
  }

  private void follow(Ruling.OnPrincipal ruling, List<InForce> inForce, List<Ended> ended) {
    switch (ruling) {
      case Ruling.Revoke ordered -> {
        Ruling.Revoke revocation = repair.cutIn == null ? ordered : ordered.in(repair.cutIn);
        inForce.add(new InForce(repair.id, revocation));
        changed.add(revocation);
      }
      case Ruling.Retract(_, long stopped) -> {
        inForce.stream()
            .filter(each -> each.repair() == stopped)
            .forEach(each -> changed.add(each.revocation()));
        inForce.removeIf(each -> each.repair() == stopped);
        ended.removeIf(each -> each.revocation().repair() == stopped);
      }
      case Ruling.Unblock(_, long lastClock) -> {
        if (lastClock != 0) {
          inForce.replaceAll(each -> each.endedAt(lastClock));
          ended.replaceAll(each -> new Ended(each.revocation().endedAt(lastClock), each.by()));
        }
      }
      case Ruling.Reinstate _ -> {
        inForce.forEach(each -> changed.add(each.revocation()));
        inForce.forEach(each -> ended.add(new Ended(each, List.of())));
        inForce.clear();
        ended.replaceAll(
            each ->
                new Ended(
                    each.revocation(),
                    Stream.concat(each.by().stream(), Stream.of(repair.id)).toList()));
        if (!withheld) {
          ended.clear();
        }
      }
      case Ruling.Restore(_, long stopped) -> {
        ended.replaceAll(
            each ->
                new Ended(
                    each.revocation(), each.by().stream().filter(id -> id != stopped).toList()));
        for (Ended each : ended) {
          if (each.by().isEmpty()) {
            inForce.add(each.revocation());
            changed.add(each.revocation().revocation());
          }
        }
        ended.removeIf(each -> each.by().isEmpty());
      }
    }
  }

  /** The principals that it names, as they will be when it is done. */
  List<PrincipalState> after() {
    return List.copyOf(states.values());
  }

  /** The revocations that it adds or ends. */
  List<Ruling.Revoke> changed() {
    return List.copyOf(changed);
  }

  void keepEndedIn(Reinstated all) {
    reinstated.forEach(all::set);
  }
}
