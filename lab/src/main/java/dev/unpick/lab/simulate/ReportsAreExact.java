package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Why;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What an operator is told is so. A repair's counts and listing are those of the revisions that it
 * published, and {@code why} leads from each of them back to a ruling.
 */
final class ReportsAreExact implements Checker {
  private static final int TRACED_PER_REPAIR = 6;

  private final MemoryCluster cluster;
  private final Inspector inspector;
  private final Replicas replicas;
  private final Repairs repairs;
  private final Losses losses;
  private final Map<Long, List<ActionId>> revised = new TreeMap<>();

  ReportsAreExact(
      MemoryCluster cluster,
      Inspector inspector,
      Replicas replicas,
      Repairs repairs,
      Losses losses) {
    this.losses = losses;
    this.inspector = inspector;
    this.repairs = repairs;
    this.cluster = cluster;
    this.replicas = replicas;
  }

  @Override
  public void repairDone(RepairView repair) {
    var ids = new ArrayList<ActionId>();
    var awaiting = new ArrayList<ActionId>();
    for (int index = 0; index < replicas.stores().size(); index++) {
      int partition = index + 1;
      new Archive(replicas.stores().get(index))
          .forEachRevised(
              action -> {
                Revision latest = action.latest();
                if (latest != null && latest.repair() == repair.id()) {
                  ids.add(new ActionId(partition, action.action().position()));
                  awaiting.addAll(latest.awaitsDecision() ? List.of(ids.getLast()) : List.of());
                }
              });
    }
    List<Tally> tallies = repair.partitions().stream().map(RepairView.Share::tally).toList();
    long counted = tallies.stream().mapToLong(Tally::actionCount).sum();
    long published = tallies.stream().mapToLong(Tally::published).sum();
    long asked =
        tallies.stream()
            .flatMap(tally -> tally.actions().values().stream())
            .mapToLong(Tally.Actions::awaitingDecision)
            .sum();
    require(
        counted == ids.size() && published == ids.size() && asked == awaiting.size(),
        () -> ids.size() + " revised and " + awaiting.size() + " in doubt, but: " + repair);
    revised.put(repair.id(), ids);
  }

  @Override
  public void ended() {
    long now = cluster.timeline().now();
    boolean mayHaveExpired = now - Timeline.START_MICROS > TimeUnit.DAYS.toMicros(1);
    for (var repair :
        mayHaveExpired ? Map.<Long, List<ActionId>>of().entrySet() : revised.entrySet()) {
      check(repair.getKey(), repair.getValue());
    }
  }

  /** Whether the path ends at an action that one of the repair's own rulings names. */
  private boolean isRuled(Why why) {
    ActionLabel last = why.steps().getLast().affected().action();
    RepairView repair = why.repair() == 0 ? null : repairs.of(why.repair()).view;
    return repair != null
        && (repair.orders().getFirst().command().equals("lost")
            || repair.rulings().stream().anyMatch(ruling -> names(ruling, last)));
  }

  /** Such a call is revised though nothing that it rests on need have changed. */
  private boolean endsAtALeftCall(Why why) {
    Revised last = revised(why.steps().getLast().affected().action().id());
    return last != null
        && last.action().run().isLeftToReplay()
        && last.revisions().getFirst().repair() == why.repair();
  }

  /** Whether the path says so, and its last action rests on a partition that has lost actions. */
  private boolean endsAtALoss(Why why) {
    ActionId last = why.steps().getLast().affected().action().id();
    Revised action = revised(last);
    return action != null
        && why.ruling().equals("The earlier steps were lost in a resume or a restore.")
        && (losses.hasActionsOf(last.partition())
            || (action.action().origin() instanceof Origin.Called call
                && losses.hasActionsOf(call.source()))
            || action.action().run().reads().remotes().stream()
                .anyMatch(it -> losses.hasActionsOf(it.partition())));
  }

  private boolean names(Ruling ruling, ActionLabel action) {
    Revised revised = revised(action.id());
    return switch (ruling) {
      case Ruling.Verdict verdict ->
          homeOf(verdict.action()).equals(homeOf(action.id()))
              || (revised != null
                  && revised.action().aliases().contains(verdict.action().position().name()));
      case Ruling.OnHandler on -> on.patch().handler().equals(action.handler());
      case Ruling.Relapses held ->
          revised != null
              && revised.revisions().stream()
                  .anyMatch(it -> it.relapses() && it.repair() == held.repair());
      default -> action.principal() != null && !action.principal().equals(Clients.STAFF);
    };
  }

  private @Nullable Revised revised(ActionId action) {
    return new Archive(cluster.groups().get(action.partition()).store()).revised(action.position());
  }

  /** An order follows a call that has moved. */
  private ActionId homeOf(ActionId action) {
    Revised revised = revised(action);
    Position home = revised == null ? action.position() : revised.action().home().position();
    return new ActionId(action.partition(), home.name());
  }

  private void check(long repair, List<ActionId> ids) {
    List<ActionId> listed =
        Page.all(paging -> inspector.effects(repair, EffectFilter.PUBLISHED, paging)).stream()
            .map(affected -> affected.action().id())
            .toList();
    require(listed.equals(ids), () -> "Repair " + repair + " lists " + listed + ", not " + ids);
    for (int index = ids.size() - 1; index >= 0; index -= 1 + ids.size() / TRACED_PER_REPAIR) {
      ActionId id = ids.get(index);
      Why why = inspector.why(id, repair);
      require(
          why.next() != null || isRuled(why) || endsAtALoss(why) || endsAtALeftCall(why),
          () ->
              "No ruling explains "
                  + id
                  + " in repair "
                  + repair
                  + ": "
                  + why
                  + "\n  "
                  + revised(why.steps().getLast().affected().action().id())
                  + repairs);
    }
  }
}
