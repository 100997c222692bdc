package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Sources;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Timeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The sources that {@code why} gives for an action are those that a pass over all history finds.
 */
final class SourcesAreWhole implements Checker {
  private static final int ASKED = 4;

  private final MemoryCluster cluster;
  private final Inspector inspector;
  private final Replicas replicas;
  private final Losses losses;
  private final List<NavigableMap<Position, Revised>> histories = new ArrayList<>();

  SourcesAreWhole(MemoryCluster cluster, Inspector inspector, Replicas replicas, Losses losses) {
    this.losses = losses;
    this.cluster = cluster;
    this.inspector = inspector;
    this.replicas = replicas;
  }

  @Override
  public void ended() {
    if (cluster.timeline().now() - Timeline.START_MICROS > TimeUnit.DAYS.toMicros(1)) {
      return; // Some may have expired.
    }
    var all = new ArrayList<ActionId>();
    for (MemoryStore store : replicas.stores()) {
      NavigableMap<Position, Revised> history = Replicas.history(store);
      histories.add(history);
      history.keySet().forEach(position -> all.add(new ActionId(histories.size(), position)));
    }
    for (int index = all.size() - 1; index >= 0; index -= 1 + all.size() / ASKED) {
      check(all.get(index));
    }
  }

  private void check(ActionId asked) {
    Sources sources = inspector.sources(asked);
    var found = new LinkedHashMap<ActionId, Set<ActionId>>();
    for (Sources.Step step : sources.steps()) {
      found.putIfAbsent(step.action().id(), new HashSet<>());
      if (step.feeds() != null) {
        Objects.requireNonNull(found.get(step.feeds())).add(step.action().id());
      }
    }
    found.forEach(
        (action, direct) -> {
          Set<ActionId> right = directSources(action);
          require(
              sources.complete() ? right.equals(direct) : right.containsAll(direct),
              () -> action + " rests on " + right + ", not " + direct);
        });
  }

  private Set<ActionId> directSources(ActionId id) {
    Revised revised = Objects.requireNonNull(histories.get(id.partition() - 1).get(id.position()));
    var right = new HashSet<ActionId>();
    switch (revised.action().origin()) {
      case Origin.Request request -> Optional.ofNullable(request.sender()).ifPresent(right::add);
      case Origin.Called call -> right.add(new ActionId(call.source(), call.parent()));
      case Origin.Result result -> right.add(new ActionId(id.partition(), result.action()));
    }

    Reads reads = revised.current().reads();
    reads.rows().forEach(read -> addWriters(right, id, read.row(), read.mask()));
    reads.guards().forEach(guard -> addWriters(right, id, guard.row(), Cells.bit(guard.cell())));
    for (Reads.Scan scan : reads.scans()) {
      histories.get(id.partition() - 1).headMap(id.position()).values().stream()
          .flatMap(earlier -> earlier.current().writes().stream())
          .map(Write::row)
          .filter(row -> row.table() == scan.table())
          .filter(
              row -> row.key().compareTo(scan.from()) >= 0 && row.key().compareTo(scan.to()) < 0)
          .distinct()
          .forEach(row -> addWriters(right, id, row, Cells.EXISTENCE));
    }
    for (Reads.Remote read : reads.remotes()) {
      if (read.row().table() == RowRef.ANSWERS) {
        right.add(new ActionId(read.partition(), Position.parse(read.row().key())));
      } else {
        addWriters(right, new ActionId(read.partition(), read.point()), read.row(), read.mask());
      }
    }
    right.removeIf(source -> losses.has(source.position()));
    return right;
  }

  private void addWriters(Set<ActionId> right, ActionId before, RowRef row, long cells) {
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      for (Revised earlier :
          histories
              .get(before.partition() - 1)
              .headMap(before.position(), false)
              .reversed()
              .values()) {
        Write write = earlier.current().write(row);
        if (write != null && Cells.has(write.setMask() | write.addMask(), cell)) {
          right.add(new ActionId(before.partition(), earlier.action().position()));
          if (write.sets(cell)) {
            break;
          }
        }
      }
    }
  }
}
