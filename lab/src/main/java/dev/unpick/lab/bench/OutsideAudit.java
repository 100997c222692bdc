package dev.unpick.lab.bench;

import dev.unpick.lab.oracle.Oracle;
import dev.unpick.lab.standin.EffectCheck;
import dev.unpick.lab.standin.Received;
import dev.unpick.lab.standin.StandIns;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.EffectKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares three accounts of the outside effects: what the replay says should stand, what the
 * receivers logged, and what the cluster lists.
 */
final class OutsideAudit {
  private static final int PAGE = 4096;

  private final Testbed bed;
  private final Set<EffectId> listed = new HashSet<>();
  private final Map<EffectId, OutsideEffect> parked = new HashMap<>();
  private final Map<EffectId, Run.Effect> expected = new HashMap<>();
  private final Set<EffectId> changed = new HashSet<>();
  private final Set<EffectId> added = new HashSet<>();

  /** Reads the listings, while the cluster still runs. */
  OutsideAudit(Testbed bed, List<RepairView> repairs) {
    this.bed = bed;
    Inspector inspector = bed.inspector();
    for (RepairView repair : repairs) {
      Page.forEach(
          paging -> inspector.outside(repair.id(), EffectFilter.PUBLISHED, paging),
          effect -> listed.add(idOf(effect)));
    }
    for (DecisionGroup group : inspector.decisionGroups(DecisionFilter.OPEN)) {
      if (group.outside()) {
        var filter = new DecisionFilter(null, group.id(), null);
        Page.forEach(
            paging -> inspector.decisions(filter, paging),
            decision -> {
              OutsideEffect effect = Objects.requireNonNull(decision.effect());
              parked.put(idOf(effect), effect);
            });
      }
    }
  }

  /** Takes an effect from the oracle. */
  void expect(Oracle.Effect effect) {
    Run.Effect right = effect.right();
    if (right != null) {
      expected.put(effect.id(), right);
    }
    if (!Objects.equals(effect.first(), right)) {
      changed.add(effect.id());
    }
    if (effect.first() == null) {
      added.add(effect.id());
    }
  }

  /** Adds its errors to the figures, and returns some examples. */
  List<String> check(List<Store> stores, @Nullable PlantedFault fault, Figures figures)
      throws IOException {
    var received = new ArrayList<>(StandIns.received(bed.receivers()));
    received.addAll(
        IntStream.range(0, stores.size())
            .parallel()
            .filter(index -> takesEffects(bed.catalog().ofPartition(index + 1)))
            .mapToObj(index -> receivedBy(new Archive(stores.get(index))))
            .flatMap(List::stream)
            .toList());
    if (fault != null) {
      fault.spoilLog(received);
    }
    EffectCheck.Result result =
        EffectCheck.of(bed.catalog(), List.of(expected), received, parked.keySet());
    List<EffectId> unlisted = changed.stream().filter(id -> !listed.contains(id)).toList();
    List<OutsideEffect> needless =
        parked.values().stream().filter(one -> !needsPerson(one)).toList();
    figures
        .error("duplicate_effects", result.duplicates())
        .error("wrong_outside_effects", result.missing() + result.wrong())
        .error("unlisted_effects", unlisted.size())
        .error("needless_decisions", needless.size())
        .put("outside_effects_received", result.received())
        .put("compensations_received", result.compensations());
    return Stream.of(
            result.examples().stream(),
            unlisted.stream().limit(3).map(id -> "No repair lists the changed effect " + id),
            needless.stream().limit(3).map(one -> "Nobody is needed for " + one))
        .flatMap(lines -> lines)
        .toList();
  }

  /** A booking that is hours late or already collected, or a mail in flight when a leader fell. */
  private boolean needsPerson(OutsideEffect effect) {
    EffectId id = idOf(effect);
    return switch (effect.kind()) {
      case "booking" ->
          added.contains(id)
              || (changed.contains(id) && Testbed.QUIRKS.isCollected(effect.reference()));
      case "mail" -> bed.hasLostLeaders();
      default -> false;
    };
  }

  private List<Received> receivedBy(Archive archive) {
    var received = new ArrayList<Received>();
    for (List<Action> page = archive.actions(0, PAGE);
        !page.isEmpty();
        page = archive.actions(page.getLast().position().clock(), PAGE)) {
      page.forEach(action -> Received.of(action, bed.catalog()).ifPresent(received::add));
    }
    return received;
  }

  /** Tidewell's ledger is in the service that posts to it. */
  private static boolean takesEffects(Deployment deployment) {
    return deployment.service().effects().stream()
        .anyMatch(kind -> kind.route() instanceof EffectKind.Inside);
  }

  private static EffectId idOf(OutsideEffect effect) {
    return new EffectId(effect.action(), effect.name());
  }
}
