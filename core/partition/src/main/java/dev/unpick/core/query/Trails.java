package dev.unpick.core.query;

import dev.unpick.core.attach.RowPath;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Query;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Why;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows each revision's trigger back towards a ruling, for as long as the path stays here. */
final class Trails {
  /** A step is described in full, and that costs about as much as this many visits. */
  private static final int UNITS_PER_STEP = 8;

  private final Evidence evidence;
  private final int partition;
  private final List<Why.Step> steps = new ArrayList<>();
  private final Query.Repair repair;
  private final @Nullable List<Long> redone;

  Trails(Evidence evidence, Query.Repair repair, @Nullable List<Long> redone) {
    this.redone = redone;
    this.evidence = evidence;
    this.repair = repair;
    partition = evidence.parts.id();
  }

  Query.Trail follow(Query.Clue start) {
    Query.Clue clue = start;
    while (clue.partition() == partition && !evidence.budget.isSpent()) {
      RowRef row = clue.row();
      Position at =
          row == null
              ? clue.position()
              : evidence.previousWriter(row, clue.mask(), clue.position());
      Touch touch = at == null ? null : touch(at);
      evidence.budget.spend(1);
      if (at != null && row != null && (touch == null || !explains(touch, row, clue.mask()))) {
        clue = new Query.Clue(partition, at, row, clue.mask());
        continue;
      }
      if (touch == null) {
        boolean lost = clue.position().clock() <= evidence.parts.loss().time().through();
        return new Query.Trail(steps, repair.id(), null, false, lost, null);
      }
      long by = touch.revision().repair();
      clue = step(touch, clue);
      if (clue == null) {
        return new Query.Trail(steps, by, null, true, false, answered(touch));
      }
      if (by != repair.id() || redone == null) {
        return new Query.Trail(steps, by, clue, false, false, null);
      }
    }
    return new Query.Trail(steps, repair.id(), clue, false, false, null);
  }

  /** A redo revises only what was lost, so the cause may have kept its first revision. */
  private @Nullable Touch touch(Position at) {
    Touch own = evidence.touch(repair, at);
    if (own != null || redone == null) {
      return own;
    }
    return redone.stream()
        .map(id -> evidence.touch(new Query.Repair(id, false), at))
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(Touch::index))
        .orElse(null);
  }

  private Query.@Nullable Answered answered(Touch touch) {
    if (!(touch.action().origin() instanceof Origin.Result result)) {
      return null;
    }
    Touch last = evidence.touch(Query.Repair.LATEST, result.action());
    var repairs = new ArrayList<Long>();
    for (int index = 0; last != null && index <= last.index(); index++) {
      var each = new Touch(last.revised(), index, false);
      if (!effect(each.before(), result).equals(effect(each.after(), result))) {
        repairs.add(each.revision().repair());
      }
    }
    return new Query.Answered(Query.Clue.action(partition, result.action()), repairs);
  }

  private static List<Run.Effect> effect(Run run, Origin.Result result) {
    return run.effects().stream().filter(each -> each.name().equals(result.effect())).toList();
  }

  private boolean explains(Touch touch, RowRef row, long mask) {
    return (Write.differences(touch.before().write(row), touch.after().write(row)) & mask) != 0;
  }

  /** Null unless the clue names a part of a database's transaction. */
  private @Nullable RowPath pathTo(Query.Clue clue, Touch touch) {
    String input = touch.action().run().input();
    if (!touch.action().isReported()
        || !touch.action().handler().equals(Attached.TRANSACTION)
        || (clue.row() == null && clue.call() == null)) {
      return null;
    }
    evidence.budget.spendOn(input);
    return new RowPath(input, touch.before(), touch.after(), clue);
  }

  /** Adds an action to the path, and returns what led to it, or null for a ruling. */
  private Query.@Nullable Clue step(Touch touch, Query.Clue clue) {
    RowPath path = pathTo(clue, touch);
    AffectedAction shown =
        new Comparison(evidence, path != null && path.isPartial() ? path : null)
            .affected(touch, true);
    evidence.budget.spend(UNITS_PER_STEP);
    if (touch.revision().trigger() instanceof Trigger.Read read) {
      if (path == null) {
        List<Trigger.Read> all = wrongReads(touch);
        return read(touch, shown, likeliest(read, all, keyOf(clue, touch)), all.size());
      }
      Query.Place cause = path.cause();
      return read(
          touch,
          shown,
          cause == null
              ? read
              : new Trigger.Read(
                  partition, cause.row(), Cells.first(cause.mask()), touch.position()),
          1);
    }
    if (touch.index() == 0 && touch.action().run().isLeftToReplay()) {
      add(shown, "It ran only in the repair, since it could have spoilt a repaired value.", null);
      return null;
    }
    boolean amended = touch.revision().trigger() instanceof Trigger.Amended;
    if (amended && touch.action().origin() instanceof Origin.Called call) {
      String fate =
          touch.revision().offered() == null
              ? "no longer calls it"
              : touch.before().isCancelled()
                  ? "now calls it, and did not before"
                  : "now calls it with another input";
      add(shown, "Its caller " + fate + ".", null);
      return new Query.Clue(call.source(), call.parent(), null, 0, call.name());
    }
    add(shown, "It falls under that order.", null);
    return null;
  }

  /** None if either run is kept for a doubt, since that may have the reads of another time. */
  private List<Trigger.Read> wrongReads(Touch touch) {
    boolean isKept =
        touch
            .revised()
            .revisions()
            .subList(Math.max(0, touch.index() - 1), touch.index() + 1)
            .stream()
            .anyMatch(it -> it.doubt() != null);
    return isKept
        ? List.of()
        : new Misreadings(evidence)
            .rowByRow(touch.before().reads(), touch.after().reads(), touch.position());
  }

  /** The key of the row or the call through which the path has come to an action, if any. */
  private static String keyOf(Query.Clue clue, Touch touch) {
    return clue.row() != null
        ? clue.row().key()
        : Stream.concat(touch.after().calls().stream(), touch.before().calls().stream())
            .filter(call -> call.name().equals(clue.call()))
            .map(Call::key)
            .findFirst()
            .orElse("");
  }

  /**
   * No record says which of a handler's reads went into which of its writes. So the path goes to
   * the row whose key has most parts in common with the written one, and otherwise to the first.
   */
  private static Trigger.Read likeliest(Trigger.Read first, List<Trigger.Read> all, String key) {
    List<String> parts = List.of(key.split("/", -1));
    Comparator<Trigger.Read> likeness =
        Comparator.comparingLong(
            it -> Stream.of(it.row().key().split("/", -1)).filter(parts::contains).count());
    return all.stream().reduce(first, BinaryOperator.maxBy(likeness));
  }

  private Query.Clue read(Touch touch, AffectedAction shown, Trigger.Read read, int wrongRows) {
    if (read.row().table() == RowRef.ANSWERS) {
      add(shown, "Its author relied on a handler's answer that is now different.", null);
      return Query.Clue.action(read.partition(), Position.parse(read.row().key()));
    }
    Change cell =
        evidence.words.change(read.partition(), read.row(), read.cell(), null, null, false);
    Change seen =
        new Misreadings(evidence)
            .between(ofRow(touch.before(), read), ofRow(touch.after(), read)).stream()
                .filter(each -> each.table().equals(cell.table()) && each.key().equals(cell.key()))
                .filter(each -> each.field().equals(cell.field()))
                .findFirst()
                .orElse(null);
    String name =
        "%s %s%s".formatted(cell.table(), cell.key(), read.cell() == 0 ? "" : " " + cell.field());
    add(
        shown,
        seen == null
            ? "It depended on " + name + ", which was wrong."
            : wrongRows > 1
                ? "It read wrong values of %d rows. This is one of them.".formatted(wrongRows)
                : "It read a value that was wrong.",
        seen);
    return new Query.Clue(read.partition(), read.point(), read.row(), Cells.bit(read.cell()));
  }

  /** Only so many misreadings are listed, and other rows' could crowd this one's out. */
  private static Reads ofRow(Run run, Trigger.Read read) {
    Reads all = run.reads();
    List<Reads.Local> rows = all.rows().stream().filter(it -> it.row().equals(read.row())).toList();
    return new Reads(
        rows,
        all.guards(),
        all.scans(),
        all.remotes().stream().filter(it -> it.row().equals(read.row())).toList());
  }

  private void add(AffectedAction shown, String because, @Nullable Change read) {
    steps.add(new Why.Step(shown, because, read));
  }
}
