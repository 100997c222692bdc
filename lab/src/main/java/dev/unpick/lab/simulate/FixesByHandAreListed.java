package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Field;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No fix by hand counts twice without its repair saying so. A repair lists every add that stands as
 * it was made, that found a wrong counter then, and that moved it the same way as the repair does,
 * unless an earlier repair has listed it.
 */
final class FixesByHandAreListed implements Checker {
  private record Add(ActionId action, RowRef row) {}

  /** A counter as far as its history has been read. */
  private static final class Counter {
    long before;
    long after;

    final List<Add> suspects = new ArrayList<>();
  }

  private final Application application;
  private final MemoryCluster cluster;
  private final Inspector inspector;
  private final Replicas replicas;
  private final Repairs repairs;
  private final Map<Question.Key, Set<Add>> due = new LinkedHashMap<>();

  FixesByHandAreListed(
      Application application,
      MemoryCluster cluster,
      Inspector inspector,
      Replicas replicas,
      Repairs repairs) {
    this.application = application;
    this.cluster = cluster;
    this.inspector = inspector;
    this.replicas = replicas;
    this.repairs = repairs;
  }

  @Override
  public void repairDone(RepairView repair) {
    for (RepairView.Share share : repair.partitions()) {
      if (share.tally().actionCount() > 0) {
        find(repair.id(), share.partition());
      }
    }
  }

  private void find(long repair, int partition) {
    Deployment service = application.catalog().ofPartition(partition);
    var counters = new LinkedHashMap<RowRef, Counter>();
    for (Revised action : Replicas.history(replicas.stores().get(partition - 1)).values()) {
      Run before =
          action.revisions().stream()
              .filter(each -> each.repair() != repair)
              .map(Revision::run)
              .reduce(action.action().run(), (_, later) -> later);
      Run after = action.current();
      Stream.concat(before.writes().stream(), after.writes().stream())
          .map(Write::row)
          .distinct()
          .forEach(
              row ->
                  take(
                      counters.computeIfAbsent(row, _ -> new Counter()),
                      partition,
                      action,
                      before.write(row),
                      after.write(row)));
    }
    counters.forEach(
        (row, counter) -> {
          String field =
              String.join(".", service.name(), service.table(row.table()).name(), counter().name());
          due.computeIfAbsent(
                  new Question.Key(repair, Question.Kind.FIXED_BY_HAND, field),
                  _ -> new LinkedHashSet<>())
              .addAll(counter.suspects);
        });
  }

  private void take(
      Counter counter,
      int partition,
      Revised action,
      @Nullable Write before,
      @Nullable Write after) {
    int cell = counter().number();
    Write first = before == null ? null : action.action().run().write(before.row());
    // It had created the row, and now adds to one that is there.
    boolean joins = before != null && before.isWholeRow() && after != null && !after.dormant();
    if (first != null
        && before != null
        && after != null
        && (joins || !before.sets(cell))
        && !after.sets(cell)
        && (first.isWholeRow() || !first.sets(cell))
        // One that had wiped a count, and no longer does, has been mended itself.
        && !(joins && counter.before != 0)) {
      long added = after.values().get(cell).count();
      Doubt doubt = action.standing().doubt();
      long found = first.before().get(cell).count();
      if (added == first.values().get(cell).count()
          && added == before.values().get(cell).count()
          && added * (counter.after - found) > 0
          && added * (counter.after - counter.before) > 0
          && !(doubt != null
              && doubt.cause() == Doubt.Cause.CITED_READ_CHANGED
              && cites(action.action(), partition, after.row()))) {
        counter.suspects.add(
            new Add(new ActionId(partition, action.action().position()), after.row()));
      }
    }
    counter.before = applied(before, counter.before);
    counter.after = applied(after, counter.after);
  }

  private long applied(@Nullable Write write, long count) {
    return write == null ? count : write.applyTo(counter().number(), Value.ofCount(count)).count();
  }

  /** It has the same name and number in every table. */
  private Field<Long> counter() {
    return application.blueprints().getFirst().item.counter();
  }

  /** Such a fix raises an ordinary decision. */
  private boolean cites(Action action, int partition, RowRef row) {
    return action.run().reads().citations().stream()
        .anyMatch(
            it ->
                it.partition() == partition
                    && it.row().equals(row)
                    && Cells.has(it.mask(), counter().number()));
  }

  /** A later repair has taken away the row that it had joined, so it adds to nothing. */
  private boolean insertsAgain(Add add, long listedBy) {
    Revised action =
        new Archive(replicas.stores().get(add.action.partition() - 1))
            .revised(add.action.position());
    return action != null
        && action.standing().repair() != listedBy
        && Stream.of(action.action().run(), action.current())
            .map(run -> run.write(add.row))
            .allMatch(write -> write != null && write.isWholeRow());
  }

  @Override
  public void ended() {
    long oldest =
        cluster.timeline().now() - TimeUnit.MICROSECONDS.convert(cluster.settings().retention());
    var listed = new HashMap<String, Set<ActionId>>();
    var read = new HashSet<Question.Key>();
    due.forEach(
        (key, adds) -> {
          RepairView repair = repairs.of(key.repair()).view;
          Set<ActionId> shown = listed.computeIfAbsent(key.subject(), _ -> new HashSet<>());
          // After a loss it begins to watch anew, and has not seen the earlier repairs end.
          for (RepairView each : repairs.views()) {
            var own = new Question.Key(each.id(), key.kind(), key.subject());
            if (each.doneMicros() != 0
                && each.order() <= repair.order()
                && read.add(own)
                && each.questions().stream().anyMatch(question -> question.key().equals(own))) {
              Page.forEach(
                  paging -> inspector.questionItems(own.toString(), paging),
                  item -> shown.add(Objects.requireNonNull(item.action())));
            }
          }
          adds.removeIf(
              add ->
                  shown.contains(add.action)
                      || add.action.position().clock() < oldest
                      || insertsAgain(add, key.repair()));
          require(
              adds.isEmpty() || repair.state() == RepairView.State.STOPPED,
              () -> key + " does not list " + adds + repairs);
        });
  }
}
