package dev.unpick.lab.simulate;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;

/** Once a revocation is reported complete, nothing new is recorded for its principals. */
final class RevokedAgentsAreBlocked implements Checker {
  private final Repairs repairs;

  RevokedAgentsAreBlocked(Repairs repairs) {
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append append : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(append.bytes());
      if (action.origin() instanceof Origin.Request request) {
        require(
            Clients.SUSPECTS.stream().noneMatch(name -> request.isBy(name) && isBlocked(name)),
            () -> "Recorded although blocked: " + action);
      }
    }
  }

  private boolean isBlocked(String principal) {
    var reinstatement = new Ruling.Reinstate(principal);
    return repairs.all().stream()
        .filter(repair -> repair.blockedAt != Repairs.NEVER)
        .filter(repair -> names(repair.view, Caller.of(principal)))
        .anyMatch(
            revocation ->
                repairs.all().stream()
                    .filter(other -> other.view.rulings().contains(reinstatement))
                    .noneMatch(
                        other ->
                            other.doneAt != Repairs.NEVER && other.doneAt >= revocation.createdAt));
  }

  /** Whether a repair revokes a caller, or anybody who delegated to it. */
  static boolean names(RepairView repair, Caller caller) {
    return repair.rulings().stream()
        .anyMatch(
            ruling ->
                ruling instanceof Ruling.Revoke revoke
                    && (caller.principal().equals(revoke.principal())
                        || caller.via().contains(revoke.principal())));
  }
}
