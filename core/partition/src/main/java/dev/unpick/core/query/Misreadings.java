package dev.unpick.core.query;

import dev.unpick.core.decision.CitedAnswers;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.view.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What an action saw, beside what is right. */
final class Misreadings {
  private final Words words;
  private final int partition;

  Misreadings(Evidence evidence) {
    words = evidence.words;
    partition = evidence.parts.id();
  }

  /** What two runs both read, checked or scanned, and found different. */
  List<Change> between(Reads saw, Reads right) {
    var changes = new LinkedHashSet<Change>();
    var rows = right.rows().stream().collect(Collectors.groupingBy(Reads.Local::row));
    for (Reads.Local one : saw.rows()) {
      for (Reads.Local other : rows.getOrDefault(one.row(), List.of())) {
        differing(
            partition, one.row(), one.mask() & other.mask(), one.values(), other.values(), changes);
      }
    }
    for (Reads.Remote one : saw.remotes()) {
      right.remotes().stream()
          .filter(other -> other.partition() == one.partition() && other.row().equals(one.row()))
          .filter(other -> other.point().equals(one.point()))
          .findFirst()
          .ifPresent(other -> differing(one, other, changes));
    }
    flippedGuards(saw, right, changes);
    phantoms(saw, right, changes);
    return changes.stream().limit(Comparison.MOST_ENTRIES).toList();
  }

  /** Of each row that two runs both read and found different, the first such cell. */
  List<Trigger.Read> rowByRow(Reads saw, Reads right, Position position) {
    var found = new ArrayList<Trigger.Read>();
    var others = new HashMap<Trigger.Read, Reads.Remote>();
    seenIn(right, position).forEach(other -> others.put(cellOf(other, 0), other));
    for (Reads.Remote one : seenIn(saw, position)) {
      Reads.Remote other = others.get(cellOf(one, 0));
      long wrong =
          other == null ? 0 : one.values().differences(other.values()) & one.mask() & other.mask();
      if (wrong != 0) {
        found.add(cellOf(one, Cells.first(wrong)));
      }
    }
    return found;
  }

  /** A run's own rows and its look-ups, in one form. */
  private List<Reads.Remote> seenIn(Reads reads, Position position) {
    var seen = new ArrayList<>(reads.uncited().remotes());
    for (Reads.Local it : reads.rows()) {
      seen.add(new Reads.Remote(partition, it.row(), position, it.mask(), it.values(), false));
    }
    return seen;
  }

  private static Trigger.Read cellOf(Reads.Remote read, int cell) {
    return new Trigger.Read(read.partition(), read.row(), cell, read.point());
  }

  /** A guard records no value, only on which side of its floor the counter was. */
  private void flippedGuards(Reads saw, Reads right, Set<Change> changes) {
    var now = new HashSet<>(right.guards());
    for (Reads.Guard guard : saw.guards()) {
      var flipped = new Reads.Guard(guard.row(), guard.cell(), guard.floor(), !guard.held());
      if (now.contains(flipped) && !saw.guards().contains(flipped)) {
        changes.add(words.change(guard.row(), guard.cell(), side(guard), side(flipped)));
      }
    }
  }

  private static Value side(Reads.Guard guard) {
    return new Value.Text((guard.held() ? "at least " : "below ") + guard.floor());
  }

  /** Rows that one scan found and the other did not, as far as both went. */
  private void phantoms(Reads saw, Reads right, Set<Change> changes) {
    for (int i = 0; i < Math.min(saw.scans().size(), right.scans().size()); i++) {
      Reads.Scan one = saw.scans().get(i);
      Reads.Scan other = right.scans().get(i);
      if (one.table() != other.table() || !one.from().equals(other.from())) {
        return;
      }
      for (String key : missedBy(other, one)) {
        changes.add(
            words.change(new RowRef(one.table(), key), 0, Value.Flag.TRUE, Value.Missing.ABSENT));
      }
      for (String key : missedBy(one, other)) {
        changes.add(
            words.change(new RowRef(one.table(), key), 0, Value.Missing.ABSENT, Value.Flag.TRUE));
      }
    }
  }

  private static List<String> missedBy(Reads.Scan scan, Reads.Scan finder) {
    var found = new HashSet<>(scan.keys());
    return finder.keys().stream()
        .filter(key -> key.compareTo(scan.to()) < 0 && !found.contains(key))
        .toList();
  }

  private void differing(Reads.Remote saw, Reads.Remote right, Set<Change> changes) {
    if (saw.row().table() != RowRef.ANSWERS) {
      differing(
          saw.partition(),
          saw.row(),
          saw.mask() & right.mask(),
          saw.values(),
          right.values(),
          changes);
    } else if (!saw.values().equals(right.values())) {
      changes.add(CitedAnswers.change(words.service(saw.partition()), saw, right));
    }
  }

  private void differing(
      int owner, RowRef row, long mask, Cells saw, Cells right, Set<Change> changes) {
    for (long rest = saw.differences(right) & mask; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      changes.add(words.change(owner, row, cell, saw.get(cell), right.get(cell), false));
    }
  }
}
