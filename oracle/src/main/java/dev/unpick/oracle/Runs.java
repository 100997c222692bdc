package dev.unpick.oracle;

import static java.util.stream.Collectors.toSet;

import dev.unpick.model.Cells;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compares runs by what they mean, whatever order or grouping their parts were recorded in. */
final class Runs {
  private Runs() {}

  /** Whether they ended alike and did the same. The wording of a refusal does not count. */
  @SuppressWarnings("ReferenceEquality") // Most actions stand as recorded, and cost nothing here.
  static boolean sameResults(Run one, Run other) {
    return one == other
        || (one.status() == other.status()
            && (!one.isDone() || one.answer().equals(other.answer()))
            && writes(one).equals(writes(other))
            && calls(one).equals(calls(other))
            && one.effects().equals(other.effects())
            && new HashSet<>(one.serials()).equals(new HashSet<>(other.serials())));
  }

  private static Set<Write> writes(Run run) {
    return run.writes().stream().map(Write::effect).collect(toSet());
  }

  private static List<Call> calls(Run run) {
    return run.calls().stream().map(Call::unplaced).toList();
  }

  /** Whether they depend on the same cells with the same values, their citations aside. */
  @SuppressWarnings("ReferenceEquality") // As above.
  static boolean sameReads(Reads one, Reads other) {
    return one == other || atoms(one).equals(atoms(other));
  }

  /** Each cell, guard and scan with what it showed, but for citations. */
  static Set<Object> atoms(Reads reads) {
    var atoms = new HashSet<Object>(reads.guards());
    reads.scans().forEach(scan -> atoms.add(withTodaysEnd(scan)));
    for (Reads.Local local : reads.rows()) {
      addCells(atoms, local.row(), local.mask(), local.values());
    }
    for (Reads.Remote remote : reads.remotes()) {
      if (!remote.cited()) {
        addCells(atoms, remote.with(0, Cells.EMPTY), remote.mask(), remote.values());
      }
    }
    return atoms;
  }

  /** Release 0.3.0 ended the scan of a prefix at its U+FFFF, and later ones at its successor. */
  static Reads.Scan withTodaysEnd(Reads.Scan scan) {
    String prefix = scan.from();
    if (!scan.to().equals(prefix + Character.MAX_VALUE)) {
      return scan;
    }
    int last = prefix.length() - 1;
    String successor = prefix.substring(0, last) + (char) (prefix.charAt(last) + 1);
    return new Reads.Scan(scan.table(), prefix, successor, scan.keys());
  }

  private static void addCells(Set<Object> atoms, Object source, long mask, Cells values) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      atoms.add(List.of(source, Cells.first(rest), values.get(Cells.first(rest))));
    }
  }
}
