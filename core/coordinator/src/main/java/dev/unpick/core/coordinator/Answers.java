package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The latest orders about each action. A partition lists a question until the answer is published,
 * so only the coordinator can tell that it has one.
 */
final class Answers {
  /** An order, by its repair and its place there. */
  private record Given(long repair, int order) {}

  private final RepairStore repairStore;

  /** Those of the repairs that were open when it was written, and of the last that was done. */
  private final StateTable<ActionId, List<Given>> orders;

  Answers(Staging staging, RepairStore repairStore) {
    this.repairStore = repairStore;
    orders =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.ANSWERED_ORDERS,
            id -> new Encoder().position(id.position()).number(id.partition()).toBytes(),
            new Codec<>(
                (out, all) -> out.list(all, (o, each) -> o.number(each.repair).number(each.order)),
                in -> in.list(i -> new Given(i.number(), i.count()))));
  }

  /** Notes the verdicts of one of a repair's orders. */
  void note(Repair repair, int order, List<Ruling.Verdict> verdicts) {
    var places = new HashMap<Long, Long>();
    for (Ruling.Verdict verdict : verdicts) {
      List<Given> all = of(verdict.action());
      long lastDone =
          all.stream().mapToLong(each -> placeIfDone(each.repair, places)).max().orElse(0);
      var kept = new ArrayList<>(all);
      kept.removeIf(
          each ->
              each.repair == repair.id
                  || (!repairStore.is(each.repair, Phase::isOpen)
                      && placeIfDone(each.repair, places) < Math.max(1, lastDone)));
      kept.add(new Given(repair.id, order));
      orders.put(verdict.action(), kept);
    }
  }

  /** Refuses an order if another has come since one of its questions was raised. */
  void requireUnanswered(Control.Decide command, Control.Basis basis) {
    var places = new HashMap<Long, Long>();
    for (int index = 0; index < command.verdicts().size(); index++) {
      ActionId action = command.verdicts().get(index).action();
      long asker = basis.askedBy().get(index);
      for (Given other : of(action)) {
        boolean answered;
        if (other.repair == asker) {
          answered = command.plan() != null && other.order >= basis.planOrders();
        } else {
          answered =
              repairStore.is(other.repair, Phase::isApproved)
                  || awaitsApprovers(other.repair)
                  || (command.plan() == null && isDoneAfter(other.repair, asker, places));
        }
        if (answered) {
          throw new Refusal(
              Problem.CONFLICT,
              ("Repair %d has already ruled on %s. This order decided nothing. List the decisions"
                      + " again once that has taken effect")
                  .formatted(other.repair, action));
        }
      }
    }
  }

  /** Whether it was given as a decision, and has become a plan for want of a second operator. */
  private boolean awaitsApprovers(long id) {
    Repair repair = repairStore.find(id);
    return repair != null
        && repair.phase() == Phase.PLAN
        && repair.approval != 0
        && repair.orders.getFirst().command().equals("decide");
  }

  /**
   * An asker has no place while it is open, or if a resume or a restore has lost it. Then it is
   * later than all that have one. A live action's question has no asker, and is earlier.
   */
  private boolean isDoneAfter(long repair, long asker, Map<Long, Long> places) {
    long asked = placeIfDone(asker, places);
    return (asker == 0 || asked != 0) && placeIfDone(repair, places) > asked;
  }

  private List<Given> of(ActionId action) {
    return Objects.requireNonNullElse(orders.get(action), List.of());
  }

  /** A repair's place in the order of publishing, or 0 unless it is done. */
  private long placeIfDone(long id, Map<Long, Long> known) {
    return known.computeIfAbsent(
        id,
        _ -> {
          Repair repair = repairStore.find(id);
          return repair == null || !repair.phase().isPublished() ? 0 : repair.order;
        });
  }
}
