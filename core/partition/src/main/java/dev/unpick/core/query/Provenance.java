package dev.unpick.core.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.decision.CitedAnswers;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Enums;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Labels;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.model.view.Version;
import dev.unpick.sdk.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** History as it is recorded: actions, the versions of a row, and the rows themselves. */
final class Provenance {
  private static final int ROWS_PER_QUERY = 512;
  private static final int RECORDS_AT_ONCE = 64;

  private final Evidence evidence;
  private final Parts parts;
  private final Words words;

  Provenance(Evidence evidence) {
    this.evidence = evidence;
    parts = evidence.parts;
    words = evidence.words;
  }

  Query.Rows rows(Query.ListRows query) {
    Deployment service =
        Objects.requireNonNullElse(parts.code().active(), parts.catalog()).ofPartition(parts.id());
    int table = service.tableNumberOrThrow(query.table());
    String cursor = query.paging().cursor();
    int limit = Math.min(query.paging().limit(), ROWS_PER_QUERY);
    var rows = new ArrayList<Query.KeyedRow>();
    var next = new ArrayList<String>(1);
    parts
        .rows()
        .visit(
            table,
            cursor == null ? "" : cursor + "\0",
            "\uffff".repeat(Limits.KEY_CHARS + 1),
            limit + 1,
            (key, cells) -> {
              if (rows.size() == limit || (!rows.isEmpty() && evidence.budget.isSpent())) {
                next.add(rows.getLast().key());
                return false;
              }
              ObjectNode fields = JsonValues.fields(service.table(table), cells, Cells.ALL);
              fields.forEach(value -> evidence.budget.spendOn(value.asText()));
              return rows.add(new Query.KeyedRow(key, fields));
            });
    return new Query.Rows(rows, next.isEmpty() ? null : next.getFirst());
  }

  Query.Versions versions(Query.ListVersions query) {
    Deployment service =
        parts
            .code()
            .known()
            .map(release -> release.ofPartition(parts.id()))
            .filter(query.cell()::isIn)
            .findFirst()
            .orElse(parts.service());
    Query.Place place =
        Attached.is(service.service())
            ? words.database().locate(query.cell())
            : new Query.Place(query.cell().row(service), query.cell().mask(service));
    RowRef row = place.row();
    long mask = place.mask();
    var versions = new ArrayList<Version>();
    String next =
        evidence.budget.walk(
            Budget.position(query.paging().cursor(), Position.END),
            at -> evidence.retainedWriter(row, mask, at),
            versions,
            query.paging().limit(),
            at -> {
              Revised action = evidence.retained(at);
              if (action != null
                  && everWrote(action, row, mask)
                  && !parts.erased().hides(parts.erased().nameOf(row), at)) {
                versions.add(version(action, row, mask));
              }
            });
    return new Query.Versions(versions, next);
  }

  private boolean everWrote(Revised action, RowRef row, long mask) {
    return Stream.concat(
            Stream.of(action.action().run()), action.revisions().stream().map(Revision::run))
        .anyMatch(run -> !words.written(run.write(row), mask).isEmpty());
  }

  private Version version(Revised action, RowRef row, long mask) {
    evidence.budget.spendOn(action.current().input());
    for (Run run : List.of(action.current(), action.action().run())) {
      Write write = run.write(row);
      evidence.budget.spendOnChars(write == null ? 0 : write.values().only(mask).chars());
    }
    Unmet unmet = Unmet.of(evidence, action);
    List<Change> original = words.written(action.action().run(), row, mask);
    return new Version(
        words.label(action.action()),
        unmet == null
            ? words.written(action.current(), row, mask)
            : unmet.stands() ? original : List.of(),
        action.revisions().isEmpty() ? null : original,
        action.revisions().stream()
            .map(each -> new Version.Mark(each.repair(), status(action, each)))
            .toList());
  }

  private Status status(Revised action, Revision revision) {
    Unmet unmet =
        revision.repair() == action.revisions().getLast().repair()
            ? Unmet.of(evidence, action)
            : null;
    return unmet != null ? unmet.status() : revision.status();
  }

  Reply action(Position position) {
    Revised action = evidence.retained(position);
    return action == null
        ? Reply.refuse(
            Problem.NOT_FOUND,
            "There is no action %s in retained history. One that only a plan has is not there yet"
                .formatted(new ActionId(parts.id(), position)))
        : new Query.Records(List.of(record(action)), null);
  }

  Query.Records actions(Query.ListActions query) {
    var records = new ArrayList<ActionRecord>();
    String next = walk(query, records, action -> records.add(record(action)));
    return new Query.Records(records, next);
  }

  Query.Outputs outputs(Query.SumOutputs query) {
    var sums = new ObservedOutputs(parts.service());
    var all = new Query.ListActions(null, query.range(), new Paging(query.cursor(), 1));
    String next = walk(all, List.of(), sums::add);
    return new Query.Outputs(sums.all(), next);
  }

  /** Returns the next cursor, once the visitor has made enough items or the budget is spent. */
  private @Nullable String walk(Query.ListActions query, List<?> items, Consumer<Revised> visitor) {
    String principal = query.principal();
    TimeRange range = query.range();
    long since = Math.max(range.sinceMicros(), evidence.horizon());
    var log = new ArrayDeque<Position>();
    return evidence.budget.walk(
        Budget.position(query.paging().cursor(), Position.before(since)),
        at -> {
          Position found =
              principal == null
                  ? nextOfAll(at, log)
                  : parts.history().next(Terms.principal(principal), Terms.PRESENT, at);
          return found == null || Senders.isPast(parts, found, range) ? null : found;
        },
        items,
        query.paging().limit(),
        at -> {
          Revised action = evidence.retained(at);
          if (action != null
              && range.contains(action.action().wallMicros())
              && (principal == null || Senders.isBy(action.action(), principal))) {
            visitor.accept(action);
          }
        });
  }

  /**
   * Live actions come from the log, read ahead into {@code log}, and replay-only ones from
   * revisions.
   */
  private @Nullable Position nextOfAll(Position after, ArrayDeque<Position> log) {
    while (!log.isEmpty() && !after.isBefore(log.getFirst())) {
      log.removeFirst();
    }
    if (log.isEmpty()) {
      Store store = parts.staging().store();
      // A page must reach past the cursor, however large the action at the cursor is.
      boolean passed = !after.isBefore(parts.history().positionAt(after.clock()));
      var liveQuota = Quota.page(RECORDS_AT_ONCE);
      List<Position> live =
          new Archive(store)
              .actions(after.clock() - (passed ? 0 : 1), liveQuota).stream()
                  .map(Action::position)
                  .toList();
      var revisedQuota = Quota.page(RECORDS_AT_ONCE);
      List<Position> revised = new Archive(store).revisedPositions(after, revisedQuota);
      // Past the end of a full page, the other may have gaps.
      Position end =
          Position.min(
              liveQuota.isSpent() ? live.getLast() : Position.END,
              revisedQuota.isSpent() ? revised.getLast() : Position.END);
      Stream.concat(live.stream(), revised.stream())
          .filter(at -> after.isBefore(at) && !end.isBefore(at))
          .distinct()
          .sorted()
          .forEach(log::add);
    }
    return log.peekFirst();
  }

  private ActionRecord record(Revised revised) {
    Action action = revised.action();
    ActionId parent =
        switch (action.origin()) {
          case Origin.Request _ -> null;
          case Origin.Called call -> new ActionId(call.source(), call.parent());
          case Origin.Result result -> new ActionId(parts.id(), result.action());
        };
    var repairs = new ArrayList<ActionRecord.Repaired>();
    for (Revision revision : revised.revisions()) {

      repairs.add(
          new ActionRecord.Repaired(
              revision.repair(),
              status(revised, revision),
              revision.verdicts().word(),
              execution(revision.run())));
    }
    return new ActionRecord(
        words.label(action),
        action.version(),
        action.origin() instanceof Origin.Request request
            ? Labels.without(request.via())
            : List.of(),
        parent,
        action.run().isCancelled() ? null : execution(action.run()),
        repairs);
  }

  private ActionRecord.Execution execution(Run run) {
    var reads = new ArrayList<ActionRecord.Read>();
    for (Reads.Local read : run.reads().rows()) {
      reads.add(read(parts.id(), read.row(), read.mask(), read.values(), false));
    }
    for (Reads.Remote read : run.reads().remotes()) {
      reads.add(read(read.partition(), read.row(), read.mask(), read.values(), read.cited()));
    }
    evidence.budget.spend(1 + (reads.size() + run.writes().size()) / 4);
    evidence.budget.spendOnChars(run.input().length() + run.outputChars() + run.loadedChars());
    return new ActionRecord.Execution(
        Enums.word(run.status()),
        run.input().isEmpty() ? null : Json.treeOrText(run.input()),
        run.answer(),
        reads,
        run.writes().stream().flatMap(write -> words.written(write, Cells.ALL).stream()).toList(),
        run.calls().stream()
            .map(call -> sent(call.service() + "." + call.handler(), call.key(), call.input()))
            .toList(),
        run.effects().stream()
            .map(effect -> sent(effect.kind(), effect.reference(), effect.payload()))
            .toList());
  }

  private ActionRecord.Sent sent(String name, String reference, String payload) {
    return new ActionRecord.Sent(name, reference, Json.treeOrText(payload));
  }

  private ActionRecord.Read read(int owner, RowRef row, long mask, Cells values, boolean cited) {
    if (row.table() == RowRef.ANSWERS) {
      String service = words.service(owner);
      String action = new ActionId(owner, Position.parse(row.key())).toString();
      return new ActionRecord.Read(
          service + CitedAnswers.TABLE, action, Json.MAPPER.createObjectNode(), cited);
    }
    if (words.isAttached(owner, row)) {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      for (long rest = mask & values.differences(Cells.EMPTY) & words.cells(row);
          rest != 0;
          rest &= rest - 1) {
        Change seen = words.change(row, Cells.first(rest), null, values.get(Cells.first(rest)));
        fields.set(seen.field(), seen.after());
      }
      Change named = words.change(row, 0, null, null);
      return new ActionRecord.Read(named.table(), named.key(), fields, cited);
    }
    Table table = words.table(owner, row, mask & values.differences(Cells.EMPTY));
    boolean absent = Cells.has(mask, 0) && !values.exists();
    return new ActionRecord.Read(
        table.toString(), row.key(), absent ? null : JsonValues.fields(table, values, mask), cited);
  }
}
