package dev.unpick.core.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.attach.RowPath;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Diff;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what two runs of an action did. */
final class Comparison {
  /** An action can touch a hundred thousand cells, which is too many for an example of it. */
  static final int MOST_ENTRIES = 200;

  private final Evidence evidence;
  private final Words words;
  private final int most;
  private final @Nullable RowPath path;

  Comparison(Evidence evidence) {
    this(evidence, null);
  }

  /** With a path, it leaves the rest of a transaction out. */
  Comparison(Evidence evidence, @Nullable RowPath path) {
    this(evidence, MOST_ENTRIES, path);
  }

  /** Leaves nothing out. */
  static Comparison whole(Evidence evidence) {
    return new Comparison(evidence, Integer.MAX_VALUE, null);
  }

  private Comparison(Evidence evidence, int most, @Nullable RowPath path) {
    this.path = path;
    this.most = most;
    this.evidence = evidence;
    words = evidence.words;
  }

  AffectedAction affected(Touch touch, boolean detail) {
    Unmet unmet = Unmet.of(evidence, touch);
    if (unmet != null) {
      return new AffectedAction(
          words.label(touch.action()), unmet.status(), null, unmet.note(), false, null, null);
    }
    Revision resolution = touch.resolution();
    return new AffectedAction(
        words.label(touch.action()),
        touch.isDraft() ? Status.PENDING : resolution.status(),
        touch.isDraft() ? resolution.status() : null,
        note(resolution),
        touch.revision().wouldSucceed(),
        detail ? diff(touch, touch.before(), touch.after()) : null,
        resolution(touch.resolving(), touch, detail));
  }

  private AffectedAction.@Nullable Resolution resolution(Touch later, Touch own, boolean detail) {
    return later.index() == own.index()
        ? null
        : new AffectedAction.Resolution(
            later.revision().repair(), detail ? diff(later, later.before(), later.after()) : null);
  }

  private static String note(Revision revision) {
    Doubt doubt = revision.isDormant() ? null : revision.doubt();
    if (doubt != null) {
      String how = doubt.cause() == Doubt.Cause.WRONG_ROW ? "Kept" : "Kept as recorded";
      String kept = revision.restoresIncompleteRow() ? "Seen to" : how;
      return (doubt.kept() ? kept + ", by a decision. " : "") + doubt.detail();
    }
    if (revision.wouldSucceed()) {
      return "It stays refused, but would have succeeded.";
    }
    Run run = revision.run();
    return run.isDone() || run.isCancelled() ? "" : "Refused: " + run.answer();
  }

  Diff diff(Touch touch, Run one, Run other) {
    Run before = path == null ? one : path.narrow(one);
    Run after = path == null ? other : path.narrow(other);
    evidence.budget.spend(2);
    List<Change> cells = cells(touch, before, after);
    List<Diff.Message> calls = messages(calls(before), calls(after));
    List<Diff.Message> outside = messages(effects(before), effects(after));
    boolean cut = Stream.of(cells, calls, outside).anyMatch(list -> list.size() > most);
    return new Diff(
        before.isCancelled() || after.isCancelled()
            ? List.of()
            : members(before.input(), after.input()),
        first(cells),
        first(calls),
        first(outside),
        (cut || path != null) ? true : null);
  }

  private <T> List<T> first(List<T> list) {
    return list.stream().limit(most).toList();
  }

  private List<Change> cells(Touch touch, Run before, Run after) {
    var changes = new ArrayList<Change>();
    Stream.concat(before.writes().stream(), after.writes().stream())
        .map(Write::row)
        .distinct()
        .takeWhile(_ -> changes.size() <= most)
        .forEachOrdered(
            row -> changes.addAll(compare(touch, row, before.write(row), after.write(row))));
    evidence.budget.spend(changes.size() / 4);
    return changes;
  }

  /**
   * Where a side does not set a cell, it leaves what was there: that is what people want to see.
   */
  private List<Change> compare(Touch touch, RowRef row, @Nullable Write old, @Nullable Write now) {
    var changes = new ArrayList<Change>();
    boolean noRow = false;
    for (long rest = Write.differences(old, now) & words.cells(row); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      if (!sets(old, cell) && !sets(now, cell)) {
        changes.add(words.delta(row, cell, valueOf(old, cell), valueOf(now, cell)));
        continue;
      }
      Value wrong = left(old, cell, now == null ? null : now.before().get(cell));
      Value under =
          sets(now, cell) || noRow ? Value.Missing.ABSENT : evidence.valueBefore(touch, row, cell);
      Value right = left(now, cell, under);
      noRow |= cell == 0 && Value.Missing.ABSENT.equals(right);
      if (!Objects.equals(wrong, right)) {
        changes.add(words.change(row, cell, wrong, right));
      }
    }
    return words.joined(row, changes);
  }

  private static boolean sets(@Nullable Write write, int cell) {
    return write != null && write.sets(cell);
  }

  private static Value valueOf(@Nullable Write write, int cell) {
    return write == null ? Value.Missing.ABSENT : write.values().get(cell);
  }

  private static @Nullable Value left(@Nullable Write write, int cell, @Nullable Value under) {
    if (write != null && write.sets(cell)) {
      return write.values().get(cell);
    }
    return write == null || under == null ? under : write.applyTo(cell, under);
  }

  /** A run that was cancelled has no input, and so no members that differ. */
  List<Diff.Member> members(String before, String after) {
    var members = new ArrayList<Diff.Member>();
    if (!before.equals(after) && !before.isEmpty() && !after.isEmpty()) {
      collect("", evidence.parse(before), evidence.parse(after), members);
    }
    return members;
  }

  private static void collect(
      String path, @Nullable JsonNode before, @Nullable JsonNode after, List<Diff.Member> members) {
    if (before instanceof ObjectNode one && after instanceof ObjectNode other) {
      var names = new LinkedHashSet<String>();
      one.fieldNames().forEachRemaining(names::add);
      other.fieldNames().forEachRemaining(names::add);
      for (String name : names) {
        collect(path.isEmpty() ? name : path + "." + name, one.get(name), other.get(name), members);
      }
    } else if (!String.valueOf(before).equals(String.valueOf(after))) {
      members.add(new Diff.Member(path, before, after));
    }
  }

  private record Sent(String name, String reference, String payload) {}

  private static Map<Object, Sent> calls(Run run) {
    var sent = new LinkedHashMap<Object, Sent>();
    for (Call call : run.calls()) {
      sent.put(
          call.identity(),
          new Sent(call.service() + "." + call.handler(), call.key(), call.input()));
    }
    return sent;
  }

  private static Map<Object, Sent> effects(Run run) {
    var sent = new LinkedHashMap<Object, Sent>();
    for (Run.Effect effect : run.effects()) {
      sent.put(
          List.of(effect.name(), effect.kind(), effect.reference()),
          new Sent(effect.kind(), effect.reference(), effect.payload()));
    }
    return sent;
  }

  private List<Diff.Message> messages(Map<Object, Sent> before, Map<Object, Sent> after) {
    var all = new LinkedHashMap<>(before);
    all.putAll(after);
    var messages = new ArrayList<Diff.Message>();
    all.forEach(
        (identity, sent) -> {
          Sent one = before.get(identity);
          Sent other = after.get(identity);
          if (!Objects.equals(one, other) && messages.size() <= most) {
            messages.add(
                new Diff.Message(
                    sent.name,
                    sent.reference,
                    one == null ? null : evidence.parse(one.payload),
                    other == null ? null : evidence.parse(other.payload)));
          }
        });
    return messages;
  }
}
