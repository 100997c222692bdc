package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.history.Terms;
import dev.unpick.core.replay.RulingSet;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The rulings under which one epoch replays, and the queueing of the actions that they name. */
final class Rulings {
  private final Register<Directive.Brief> brief;
  private final Shelf<Position, Ruling.Verdict> verdicts;
  private final Register<Long> verdictCount;
  private final RevocationLog log;
  private final String service;
  private RulingSet snapshot;

  Rulings(Staging staging, int space, String service, RevocationLog log) {
    this.service = service;
    this.log = log;
    brief =
        staging.register(
            space,
            'b',
            Codec.json(Directive.Brief.class),
            new Directive.Brief(0, 0, List.of(), List.of(), List.of(), List.of()));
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
  void take(Directive.Brief next, long horizon, Consumer<Sweep> sweeps) {
    if (next.rulings() <= count()) {
      return;
    }
    for (Ruling.Revoke revocation : count() == 0 ? next.changed() : List.<Ruling.Revoke>of()) {
      // An action's clock value is never below its wall time, so nothing earlier can be covered.
      Position after = Position.before(Math.max(horizon, revocation.earliestMicros()));
      sweeps.accept(
          new Sweep(
              Terms.principal(revocation.principal()), Terms.PRESENT, after, Long.MAX_VALUE, null));
    }
    for (Ruling.Verdict verdict :
        next.verdicts().subList(verdictCount.get().intValue(), next.verdicts().size())) {
      Position position = verdict.action().position();
      if (position.clock() >= horizon) {
        verdicts.put(position, RulingSet.after(verdicts.get(position), verdict));
        sweeps.accept(Sweep.at(position));
      }
    }
    verdictCount.set((long) next.verdicts().size());
    brief.set(
        new Directive.Brief(
            next.repair(),
            next.rulings(),
            next.principals(),
            next.inForce(),
            List.of(),
            List.of()));
    index();
  }

  /** Only a repair that is done changes what is in force, and that ends every open epoch. */
  private void index() {
    Directive.Brief given = brief.get();
    Map<String, List<PrincipalState.InForce>> inForce = new TreeMap<>();
    for (String principal : Objects.requireNonNullElse(given.principals(), List.<String>of())) {
      inForce.put(principal, new ArrayList<>());
    }
    for (Ruling.Revoke revocation : given.inForce()) {
      inForce
          .computeIfAbsent(revocation.principal(), _ -> new ArrayList<>())
          .add(new PrincipalState.InForce(given.repair(), revocation));
    }
    Revocations others = given.principals() == null ? Revocations.NONE : log.current();
    Revocations revocations =
        others.with(
            inForce.entrySet().stream()
                .map(each -> others.of(each.getKey()).with(each.getValue()))
                .toList());
    var decided = new HashMap<Position, Ruling.Verdict>();
    if (verdictCount.get() > 0) {
      verdicts
          .all('v')
          .forEach(found -> decided.put(found.value().action().position(), found.value()));
    }
    snapshot = new RulingSet(repair(), service, revocations, decided);
  }

  RulingSet snapshot() {
    return snapshot;
  }
}
