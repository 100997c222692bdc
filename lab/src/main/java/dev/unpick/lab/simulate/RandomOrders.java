package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.lab.simulate.Blueprint.Job;
import dev.unpick.model.ActionId;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Amendment;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Draws the contents of orders about a cluster's history. */
record RandomOrders(Dice dice, Set<Feature> features, MemoryCluster cluster) {
  /** Any range that it has ends near a time. */
  Ruling.Revoke revocation(String principal, long nearMicros) {
    long since = 0;
    long until = Long.MAX_VALUE;
    if (features.contains(Feature.TIME_RANGES) && dice.percent(70)) {
      since = nearMicros - dice.around(300_000);
      until = dice.percent(50) ? since + dice.around(200_000) : until;
    }
    return new Ruling.Revoke(principal, since, until).narrowedTo(selector());
  }

  private @Nullable Selector selector() {
    if (!features.contains(Feature.SELECTORS) || dice.percent(30)) {
      return null;
    }
    Deployment service = dice.pick(List.copyOf(cluster.catalog().services()));
    String handler =
        dice.percent(30) ? Action.EDIT : dice.pick(service.service().handlers()).endpoint().name();
    String key = Blueprint.key(dice.below(2));
    return dice.pick(
        List.of(
            new Selector(service.name(), null, null),
            new Selector(service.name(), handler, null),
            new Selector(null, null, key),
            new Selector(service.name(), null, key.substring(0, 1))));
  }

  /**
   * Patches some of a service's handlers with its active release, if all its partitions have that.
   */
  List<Ruling.Patch> patches() {
    Deployment service = dice.pick(List.copyOf(cluster.catalog().services()));
    var active = new ArrayList<Releases.Activation>();
    for (Group partition : cluster.partitions()) {
      byte[] releases = partition.store().get(Spaces.META, new byte[] {Tables.Meta.RELEASES});
      if (releases != null
          && cluster.catalog().ofPartition(partition.number()).name().equals(service.name())) {
        active.add(Releases.CODEC.decode(releases).active());
      }
    }
    if (active.size() < service.partitions()
        || active.stream().map(Releases.Activation::fingerprint).distinct().count() > 1) {
      return List.of();
    }
    long activated = active.stream().mapToLong(Releases.Activation::clock).max().orElseThrow();
    var patches = new ArrayList<Ruling.Patch>();
    for (var handler : new TreeMap<>(active.getFirst().versions()).entrySet()) {
      if (dice.percent(handler.getKey().startsWith("job") ? 70 : 5)) {
        long since = dice.percent(60) ? 0 : activated - dice.around(100_000);
        long until =
            dice.percent(80)
                ? Long.MAX_VALUE
                : Math.max(since + 1, activated - dice.around(20_000));
        var patch =
            new Ruling.Patch(
                service.name(),
                handler.getKey(),
                dice.oneOf(1, 1, 1, 2),
                handler.getValue(),
                active.getFirst().fingerprint(),
                since,
                until,
                activated);
        patches.add(patch);
      }
    }
    return patches;
  }

  Amendment amendment(ActionId id, Action action, @Nullable Revised revised) {
    String handler = action.handler();
    boolean takesInput =
        action.run().isDone()
            && (revised == null || revised.offered() != null)
            && !(action.origin() instanceof Origin.Result);
    if (!takesInput || dice.percent(40)) {
      return Amendment.undo(id);
    }
    boolean deletes =
        handler.equals(Action.EDIT)
            && Json.read(action.run().input(), EditInput.class).kind() == EditInput.Kind.DELETE;
    return Amendment.replace(id, deletes ? Json.MAPPER.createObjectNode() : changes(handler));
  }

  /** Changes to one or two members of a handler's input. */
  ObjectNode changes(String handler) {
    ObjectNode changes = Json.MAPPER.createObjectNode();
    int value = dice.below(Blueprint.VALUES);
    if (handler.equals(Action.EDIT)) {
      changes.putObject("fields").put("a", value);
      return changes;
    }
    changes = Json.MAPPER.valueToTree(new Job("", value, dice.below(3)));
    return changes.remove(
        dice.pick(List.of(List.of("key"), List.of("key", "value"), List.of("key", "fuel"))));
  }
}
