package dev.unpick.core.attach;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Sources;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The sums whose actions could not read their rows, and so are never replayed for those. When an
 * undo changes a row of such a sum, a notice asks about it instead.
 */
public final class UntriedSums {
  /** For one row, the last write of each of so many principals is kept. */
  private static final int MOST_WRITERS = 8;

  private static final int ROWS_PER_NOTICE = 100;

  /**
   * A transaction's write of one sum.
   *
   * @param summed the id of the table that it is over
   */
  public record Write(
      long number, ActionId action, String principal, String table, String target, long summed) {}

  /** A question that is to be raised, about one write of the sums of some rows. */
  public record Notice(Objection question, List<RowChange> rows, Write write) {}

  /**
   * What is kept for one row.
   *
   * @param undoneMicros when an undo last changed a row under it, or 0
   * @param asked the writes that have been asked about since that repair
   */
  private record Kept(
      long micros, long undoneMicros, List<Write> writes, long repair, List<Write> asked) {
    static final Kept NONE = new Kept(0, 0, List.of(), 0, List.of());
  }

  private final Parts parts;
  private final Traces traces;
  private final StateTable<RowName, Kept> byRow;

  public UntriedSums(Parts parts, Traces traces, ExpiringTables expiring) {
    this.parts = parts;
    this.traces = traces;
    byRow = expiring.table(Tables.Attached.UNTRIED_SUMS, RowName.class, Kept.class, Kept::micros);
  }

  private Kept of(RowName row) {
    return Objects.requireNonNullElse(byRow.get(row), Kept.NONE);
  }

  private static List<Derivation> untriedIn(Ruled ruled) {
    return ruled.derivations().stream()
        .filter(it -> it.fit() == Derivation.Fit.UNKNOWN && ruled.rules().get(it.rule()).sums())
        .toList();
  }

  /** A question if one of an entry's sums may have read a row before an undo that came first. */
  public @Nullable Objection straddle(Sync.Entry entry, Ruled ruled) {
    long began = Objects.requireNonNullElse(entry.beganMicros(), entry.micros());
    for (Derivation sum : untriedIn(ruled)) {
      Rule rule = ruled.rules().get(sum.rule());
      if (began < of(new RowName(rule.own().id(), sum.key())).undoneMicros) {
        return new Objection(
            subject(rule.target()),
            "What it wrote to %s of %s stands, since a row of that sum was still wrong when it began"
                .formatted(rule.target(), sum.key()));
      }
    }
    return null;
  }

  private String subject(String target) {
    return Objection.UNEXPLAINED + parts.service().name() + "." + target;
  }

  /** Call it once an entry has its action. */
  public void add(Sync.Entry entry, ActionId action, Ruled ruled, long now) {
    for (Derivation sum : untriedIn(ruled)) {
      Rule rule = ruled.rules().get(sum.rule());
      var row = new RowName(rule.own().id(), sum.key());
      Kept kept = of(row);
      var writes = new ArrayList<>(kept.writes);
      writes.removeIf(
          it -> it.principal.equals(entry.principal()) && it.target.equals(rule.target()));
      for (Rule.Table table : rule.others().stream().filter(Rule.Table::children).toList()) {
        writes.add(
            new Write(
                entry.number(),
                action,
                entry.principal(),
                rule.own().name(),
                rule.target(),
                table.id()));
      }
      writes.subList(0, Math.max(0, writes.size() - MOST_WRITERS)).clear();
      byRow.put(row, new Kept(now, kept.undoneMicros, writes, kept.repair, kept.asked));
    }
  }

  /**
   * The questions about the sums that came after what an undo took back, once for each repair. It
   * is safe to repeat, and leaves out those that have been {@linkplain #asked asked}.
   */
  public List<Notice> follow(Sync.Entry undo, long repair, long now) {
    Sources sources = RuleCheck.sourcesOf(undo);
    long reaches = Objects.requireNonNullElse(sources.reaches(), 0L);
    long visibleMicros = Objects.requireNonNullElse(undo.visibleMicros(), undo.micros());
    Map<RowName, List<Long>> tables =
        sources.links().stream()
            .collect(
                Collectors.groupingBy(
                    Sources.Link::parent,
                    LinkedHashMap::new,
                    Collectors.mapping(it -> it.child().table(), Collectors.toList())));
    var due = new LinkedHashMap<Write, List<RowName>>();
    tables.forEach(
        (row, changed) -> {
          Kept kept = of(row);
          List<Write> asked = kept.repair == repair ? kept.asked : List.of();
          byRow.put(row, new Kept(now, visibleMicros, kept.writes, repair, asked));
          kept.writes.stream()
              .filter(it -> it.number > reaches && changed.contains(it.summed))
              .filter(it -> !asked.contains(it) && traces.held(row) != null)
              .forEach(it -> due.computeIfAbsent(it, _ -> new ArrayList<>()).add(row));
        });
    return due.entrySet().stream()
        .filter(each -> standsUnasked(each.getKey()))
        .flatMap(
            each ->
                each.getValue().stream()
                    .gather(Gatherers.windowFixed(ROWS_PER_NOTICE))
                    .map(rows -> notice(each.getKey(), rows)))
        .toList();
  }

  private boolean standsUnasked(Write write) {
    Revised stored = parts.history().get(write.action.position());
    if (stored == null || stored.current().isCancelled()) {
      return false;
    }
    Objection question = Objection.of(stored.action(), stored.current());
    return question == null
        || !question.subject().equals(subject(write.target))
        || !stored.standing().awaitsDecision();
  }

  private Notice notice(Write write, List<RowName> rows) {
    String keys = rows.stream().map(RowName::key).collect(Collectors.joining(", "));
    var question =
        new Objection(
            subject(write.target),
            "What %s wrote to %s of %s stands, since its rule could not be tried. A repair has changed rows of that sum"
                .formatted(write.action, write.target, keys));
    List<RowChange> named =
        rows.stream()
            .map(
                it ->
                    new RowChange(write.table, it.table(), it.key(), RowChange.Op.REFER, List.of()))
            .toList();
    return new Notice(question, named, write);
  }

  public void asked(Notice notice) {
    for (RowChange row : notice.rows) {
      Kept kept = of(row.row());
      var asked = new ArrayList<>(kept.asked);
      asked.add(notice.write);
      byRow.put(
          row.row(), new Kept(kept.micros, kept.undoneMicros, kept.writes, kept.repair, asked));
    }
  }
}
