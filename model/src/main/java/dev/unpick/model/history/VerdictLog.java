package dev.unpick.model.history;

import dev.unpick.model.Json;
import dev.unpick.model.history.Ruling.Choice;
import dev.unpick.model.history.Ruling.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that has been ordered about one action, in the order of publishing. No entry overwrites
 * another, so one that is taken back leaves what there would have been without it.
 */
public record VerdictLog(List<Entry> entries) {
  public static final VerdictLog NONE = new VerdictLog(List.of());

  /**
   * A verdict, and where it came from. One that is about an earlier order names that instead.
   *
   * @param order its place among the repair's orders, or {@link #WHOLE}
   * @param revoked a revocation of its author covers it
   */
  public record Entry(long repair, int order, Verdict verdict, boolean takenBack, boolean revoked) {
    /** Up to value format 2, an action had one verdict, which replaced all before it. */
    public static final int WHOLE = -1;

    public Entry(long repair, int order, Verdict verdict) {
      this(repair, order, verdict, false, false);
    }

    private String name() {
      return repair + "." + order;
    }

    private boolean isRepeatOf(Entry old) {
      return order != WHOLE
          && repair == old.repair
          && order == old.order
          && verdict.equals(old.verdict);
    }

    private boolean isNamedBy(Entry recall) {
      return repair == recall.repair && (order == recall.order || order == WHOLE);
    }
  }

  /** Those of format 2 were read without the repair that gave them. See {@link #following}. */
  boolean isUnattributed() {
    return entries.size() == 1
        && entries.getFirst().order == Entry.WHOLE
        && entries.getFirst().repair == 0;
  }

  /** This log, with the whole verdict that a repair left if that is news. */
  VerdictLog following(long repair, Verdict whole) {
    boolean keeps = whole.choice() == Choice.KEEP;
    // A keep only repeated the input that was in force.
    var own = keeps ? new Verdict(whole.action(), Choice.KEEP, "", whole.seen()) : whole;
    var all = new ArrayList<>(entries);
    if (keeps && !whole.input().equals(sum().input(""))) {
      // The same plan had replaced the input, which outlasts the keep.
      all.add(
          new Entry(0, Entry.WHOLE, new Verdict(whole.action(), Choice.REPLACE, whole.input(), 0)));
    }
    if (all.isEmpty() || !own.equals(all.getLast().verdict)) {
      all.add(new Entry(repair, Entry.WHOLE, own));
    }
    return new VerdictLog(List.copyOf(all));
  }

  /** With what one repair has ruled about an action of a service. */
  public VerdictLog plus(List<Entry> given, String service, Action action) {
    if (given.isEmpty() || endsWithWhole(given.getLast())) {
      return this;
    }
    var all = new ArrayList<>(entries);
    for (Entry next : given) {
      switch (next.verdict.choice()) {
        case RETRY, OVERRULE -> {}
        case KEEP, UNDO, REPLACE, EDIT -> {
          if (entries.stream().anyMatch(next::isRepeatOf)) {
            continue; // A resumed coordinator publishes a repair again. The verdict has its place.
          }
          for (Entry old : List.copyOf(all)) {
            if ((old.revoked || old.takenBack) && old.verdict.answers() && next.verdict.answers()) {
              var overruling = new Verdict(next.verdict.action(), Choice.OVERRULE, old.name(), 0);
              all.add(new Entry(next.repair, next.order, overruling));
            }
          }
          all.add(next);
        }
        case ASK -> {
          if (all.stream().noneMatch(old -> old.verdict.choice() == Choice.ASK)) {
            all.add(next);
          }
        }
        case ANSWERED -> {
          Entry lasting = next.verdict.seen() == 0 ? null : lastWholeUndo(all);
          all.removeIf(
              old ->
                  old.verdict.choice() == Choice.ANSWERED
                      || (old.order == Entry.WHOLE && !old.equals(lasting)));
          all.add(next);
        }
        case TAKE_BACK, RESTORE -> {
          boolean ends =
              next.verdict.choice() == Choice.TAKE_BACK
                  || (!next.verdict.input().isEmpty()
                      && Stream.of(Json.read(next.verdict.input(), Selector[][].class))
                          .anyMatch(revoking -> !covers(revoking, service, action)));
          mark(all, next, old -> new Entry(old.repair, old.order, old.verdict, ends, old.revoked));
        }
        case REVIEW -> {
          boolean covered =
              covers(Json.read(next.verdict.input(), Selector[].class), service, action);
          mark(
              all,
              next,
              old -> new Entry(old.repair, old.order, old.verdict, old.takenBack, covered));
        }
      }
    }
    return new VerdictLog(List.copyOf(all));
  }

  /** A redo gives again what its repair had published in format 2. */
  private boolean endsWithWhole(Entry given) {
    if (given.order != Entry.WHOLE || entries.isEmpty()) {
      return false;
    }
    Entry last = entries.getLast();
    return last.order == Entry.WHOLE
        && last.repair == given.repair
        && last.verdict.choice() == given.verdict.choice()
        && sum().replacedBy(given.verdict).equals(sum());
  }

  /** The last verdict of format 2, if that is an undo. */
  private static @Nullable Entry lastWholeUndo(List<Entry> all) {
    return all.reversed().stream()
        .filter(it -> it.order == Entry.WHOLE)
        .findFirst()
        .filter(it -> it.verdict.choice() == Choice.UNDO)
        .orElse(null);
  }

  private static boolean covers(Selector[] revoking, String service, Action action) {
    return Stream.of(revoking).anyMatch(only -> only.matches(service, action));
  }

  private static void mark(List<Entry> all, Entry recall, UnaryOperator<Entry> change) {
    all.replaceAll(old -> old.isNamedBy(recall) ? change.apply(old) : old);
  }

  /**
   * Those that hold, oldest first. A question takes one answer, so one that was revoked or reopened
   * does not come back while another holds that was given meanwhile.
   */
  public List<Entry> inForce() {
    if (entries.isEmpty()) {
      return entries;
    }
    var holding = new ArrayList<Entry>();
    var overruled = new HashSet<String>();
    for (Entry entry : entries.reversed()) {
      if (entry.takenBack
          || entry.revoked
          || (!overruled.isEmpty() && overruled.contains(entry.name()))) {
        continue;
      }
      if (entry.verdict.choice() == Choice.OVERRULE) {
        overruled.add(entry.verdict.input());
      } else {
        holding.add(entry);
      }
    }
    return holding.reversed();
  }

  /** The entries in force that are not so in another log. */
  public Stream<Entry> beyond(VerdictLog other) {
    List<Entry> others = other.inForce();
    return inForce().stream().filter(entry -> !others.contains(entry));
  }

  /** What the entries in force add up to. */
  public Ruled sum() {
    Ruled sum = Ruled.NOTHING;
    for (Entry entry : inForce()) {
      sum = entry.order == Entry.WHOLE ? sum.replacedBy(entry.verdict) : sum.plus(entry.verdict);
    }
    return sum;
  }

  /** The last choice in force, as its decider gave it. Null if nothing was ever ordered. */
  public @Nullable String word() {
    return inForce().reversed().stream()
        .map(entry -> entry.verdict.word())
        .findFirst()
        .orElse(entries.isEmpty() ? null : "reconsider");
  }
}
