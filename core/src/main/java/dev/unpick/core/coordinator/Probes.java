package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the outside effects that lost repairs had changed and changed back. A {@linkplain Redos
 * redo} sees no change in those, though a receiver may have heard of either step. So the rulings
 * that no longer hold are drafted once more, in a plan that is thrown away. The partitions that
 * went back ask about each effect that it would change.
 */
final class Probes {
  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick",
          "Looks for outside effects that lost repairs had changed and changed back. It changes"
              + " nothing, and is discarded by itself",
          "");

  private final Docket docket;

  Probes(Docket docket) {
    this.docket = docket;
  }

  /** Call it when a redo is done, with its revocations in force. */
  void follow(Repair done, long now) {
    if (done.redo == null || !done.redo.mayHaveLeft()) {
      return;
    }
    var rulings = new ArrayList<Ruling>();
    boolean hasSent = false;
    for (long id : done.redo.repairs()) {
      Repair repair = docket.findOrThrow(id);
      if (hasSent && !repair.phase().isStopped()) {
        reviveRevocations(repair, rulings);
      }
      // The effects of the others have never been let go.
      if (!repair.phase().isStopped() && !repair.isWithheld()) {
        rulings.addAll(endedOf(repair));
        hasSent = true;
      }
    }
    if (!rulings.isEmpty()) {
      // It gets them only now, so that it blocks nobody.
      Repair probe = docket.create(Repair.Kind.PROBE, List.of(), AUTHOR, now);
      probe.add(rulings, 0);
      probe.follows = done.id;
      docket.save(probe);
    }
  }

  /** What a reinstatement has ended is not on record if it is older, so all of it is assumed. */
  private void reviveRevocations(Repair repair, List<Ruling> rulings) {
    for (Ruling.Reinstate ruling : repair.rulingsOf(Ruling.Reinstate.class)) {
      String name = ruling.principal();
      if (docket.stateOf(name).inForce().isEmpty()
          && rulings.stream()
              .noneMatch(each -> each instanceof Ruling.Revoke it && it.principal().equals(name))) {
        rulings.add(new Ruling.Revoke(name, 0, Long.MAX_VALUE));
      }
    }
  }

  /** Rulings that bring back those of a repair which later ones have ended. */
  private List<Ruling> endedOf(Repair repair) {
    var rulings = new ArrayList<Ruling>();
    for (Ruling.OnPrincipal ruling : repair.rulingsOf(Ruling.OnPrincipal.class)) {
      List<PrincipalState.InForce> inForce = docket.stateOf(ruling.principal()).inForce();
      if (ruling instanceof Ruling.Revoke
          ? inForce.stream().noneMatch(each -> each.repair() == repair.id)
          : ruling instanceof Ruling.Reinstate && !inForce.isEmpty()) {
        rulings.add(ruling);
      }
    }
    if (repair.reopenedBy != null) {
      rulings.addAll(Verdicts.recalls(repair, Ruling.Choice.RESTORE, _ -> true));
    }
    return rulings;
  }
}
