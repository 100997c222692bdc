package dev.unpick.oracle;

import dev.unpick.model.history.Revised;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts errors by kind, and keeps the first few as examples. Any thread may use it. */
final class Findings {
  private static final int MAX_EXAMPLES = 10;

  /** The error counts of a {@link Report}. */
  enum Kind {
    WRONG_CELL,
    CHANGED_OUTSIDE_CLOSURE,
    NEEDLESS_DECISION,
    MISSING_DECISION,
    UNLISTED_EFFECT,
    WRONG_STATUS,
    WRONG_RECORD,
    BROKEN_CALL
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final Map<Oracle.Exemption, Long> exempt = new EnumMap<>(Oracle.Exemption.class);
  private final Map<Long, Long> exemptByRepair = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();

  private final @Nullable Consumer<String> listener;

  Findings() {
    this(null);
  }

  /** A listener hears of every error, one at a time. */
  Findings(@Nullable Consumer<String> listener) {
    this.listener = listener;
  }

  void add(Kind kind, long count, Supplier<String> example) {
    if (count > 0) {
      record(kind, count, example);
    }
  }

  private synchronized void record(Kind kind, long count, Supplier<String> example) {
    counts.merge(kind, count, Long::sum);
    Supplier<String> text = () -> kind.name().toLowerCase(Locale.ROOT) + ": " + example.get();
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(text.get());
    }
    if (listener != null) {
      listener.accept(text.get());
    }
  }

  /** Counts an action as not judged, if there is a reason. Returns whether there is. */
  boolean exempt(Revised action, Oracle.@Nullable Exemption reason) {
    if (reason != null) {
      synchronized (this) {
        exempt.merge(reason, 1L, Long::sum);
        action.revisions().forEach(each -> exemptByRepair.merge(each.repair(), 1L, Long::sum));
      }
    }
    return reason != null;
  }

  synchronized void unproven() {
    exempt.merge(Oracle.Exemption.UNPROVEN, 1L, Long::sum);
  }

  synchronized boolean isEmpty() {
    return counts.isEmpty();
  }

  synchronized Report report(long actions, long changedActions, long decisions) {
    return new Report(
        count(Kind.WRONG_CELL),
        count(Kind.CHANGED_OUTSIDE_CLOSURE),
        count(Kind.NEEDLESS_DECISION),
        count(Kind.MISSING_DECISION),
        count(Kind.UNLISTED_EFFECT),
        count(Kind.WRONG_STATUS),
        count(Kind.WRONG_RECORD),
        count(Kind.BROKEN_CALL),
        actions,
        changedActions,
        decisions,
        Map.copyOf(exempt),
        Map.copyOf(exemptByRepair),
        List.copyOf(examples));
  }

  private long count(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }
}
