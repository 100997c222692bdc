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
    List<Ruling> rulings =
        done.redo.repairs().stream()
            .map(docket::findOrThrow)
            // The effects of these have never been let go.
            .filter(each -> !each.stopped && !docket.isWithheld(each))
            .flatMap(each -> endedOf(each).stream())
            .toList();
    if (!rulings.isEmpty()) {
      // It gets them only now, so that it blocks nobody.
      Repair probe = docket.create(List.of(), "probe", AUTHOR, now);
      probe.add(rulings, 0);
      probe.probesAfter = done.id;
      docket.save(probe);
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
    if (repair.reopenedBy != 0) {
      rulings.addAll(Verdicts.recalls(repair, Ruling.Choice.RESTORE, _ -> true));
    }
    return rulings;
  }
}
