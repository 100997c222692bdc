package dev.unpick.core.replay;

import dev.unpick.model.RowRef;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Pairs up the parts of two runs of one action. */
public final class Differences {
  private Differences() {}

  public interface Visitor<T> {
    void visit(@Nullable T before, @Nullable T after);
  }

  interface RowVisitor {
    void visit(RowRef row, @Nullable Write before, @Nullable Write after);
  }

  /** Visits the items that differ: first those that vanished, then the changed and new in order. */
  public static <T, K> void forEach(
      List<T> before, List<T> after, Function<T, K> identity, Visitor<T> visitor) {
    if (before.size() <= 1 && after.size() <= 1) {
      forOne(
          before.isEmpty() ? null : before.getFirst(),
          after.isEmpty() ? null : after.getFirst(),
          identity,
          visitor);
      return;
    }
    if (before.isEmpty()) {
      after.forEach(item -> visitor.visit(null, item));
      return;
    }
    var vanished = new LinkedHashMap<K, T>();
    before.forEach(item -> vanished.put(identity.apply(item), item));
    var earlier = new ArrayList<@Nullable T>(after.size());
    after.forEach(item -> earlier.add(vanished.remove(identity.apply(item))));
    vanished.values().forEach(item -> visitor.visit(item, null));
    for (int i = 0; i < after.size(); i++) {
      if (!after.get(i).equals(earlier.get(i))) {
        visitor.visit(earlier.get(i), after.get(i));
      }
    }
  }

  private static <T, K> void forOne(
      @Nullable T before, @Nullable T after, Function<T, K> identity, Visitor<T> visitor) {
    if (before != null && after != null && !identity.apply(before).equals(identity.apply(after))) {
      visitor.visit(before, null);
      visitor.visit(null, after);
    } else if (!Objects.equals(before, after)) {
      visitor.visit(before, after);
    }
  }

  /** Visits every row that either run writes. A dormant write is no write. */
  static void forEachRow(Run before, Run after, RowVisitor visitor) {
    List<Write> olds = before.writes();
    List<Write> writes = after.writes();
    int paired = 0;
    // Nearly always the same rows in the same order, which needs no map.
    for (;
        paired < Math.min(olds.size(), writes.size())
            && olds.get(paired).row().equals(writes.get(paired).row());
        paired++) {
      visitor.visit(
          olds.get(paired).row(), effective(olds.get(paired)), effective(writes.get(paired)));
    }
    if (paired < Math.max(olds.size(), writes.size())) {
      var unpaired = new LinkedHashMap<RowRef, Write>();
      olds.subList(paired, olds.size()).forEach(old -> unpaired.put(old.row(), old));
      for (Write write : writes.subList(paired, writes.size())) {
        visitor.visit(write.row(), effective(unpaired.remove(write.row())), effective(write));
      }
      unpaired.forEach((row, old) -> visitor.visit(row, effective(old), null));
    }
  }

  private static @Nullable Write effective(@Nullable Write write) {
    return write == null || write.dormant() ? null : write;
  }
}
