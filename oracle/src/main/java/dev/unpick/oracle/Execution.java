package dev.unpick.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Table;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one handler or edit on a view of the replay's world, which it leaves unchanged. */
final class Execution implements Context, Sending.Calls {
  /** All that one action may save on a node with the default memory. */
  private static final long ACTION_BYTES = (512 << 20) / 24;

  private record LookedUp(int partition, RowRef row, Position point) {}

  private final View view;
  private final Catalog catalog;
  private final Subject subject;
  private final Action action;
  private final Deployment service;
  private final boolean byNumber;
  private final Predicate<String> declaresKind;
  private final Map<RowRef, ReplayRow> rows = new LinkedHashMap<>();
  private final Map<LookedUp, ReplayRow> lookUps = new LinkedHashMap<>();
  private final List<Reads.Scan> scans = new ArrayList<>();
  private final Map<List<String>, Call> calls = new LinkedHashMap<>();
  private final Map<String, Run.Effect> effects = new LinkedHashMap<>();
  private final Set<Run.Serial> serials = new LinkedHashSet<>();
  private int operations;
  private long readBytes;
  private long outputChars;

  Execution(View view, Subject subject, boolean byNumber, Predicate<String> declaresKind) {
    this.declaresKind = declaresKind;
    this.byNumber = byNumber;
    this.view = view;
    this.catalog = view.world().catalog();
    this.subject = subject;
    this.action = subject.action();
    this.service = catalog.ofPartition(subject.partition());
  }

  /**
   * Runs the handler, or the built-in edit if there is none.
   *
   * @param standing a run whose verdict on its size stands, since that rests on no read
   */
  Run run(@Nullable Handler<?> handler, String input, @Nullable Run standing) {
    try {
      Object answer = null;
      if (handler == null) {
        edit(Json.read(input, EditInput.class));
      } else {
        answer = invoke(handler, input);
      }
      String answered = answer == null ? "" : output(Json.admit(Json.write(answer)));
      if (standing == null) {
        requireRoom(input, answered);
      } else {
        require(!standing.replacedTooMuch(), Run.REPLACES_TOO_MUCH);
      }
      var run =
          new Run(
              Run.Status.DONE,
              input,
              answered,
              reads(),
              rows.values().stream().map(ReplayRow::write).flatMap(Optional::stream).toList(),
              List.copyOf(calls.values()),
              List.copyOf(effects.values()),
              List.copyOf(serials));
      require(handler == null || !handler.isReadOnly() || run.changesNothing(), "It is read-only");
      if (handler != null && handler.declaration() != null) {
        requireWithin(handler.declaration(), run);
      }
      return run;
    } catch (Rejection e) {
      return refused(Run.Status.REJECTED, input, e);
    } catch (OutOfMemoryError e) {
      throw e; // That says nothing about the action.
    } catch (Throwable e) {
      return refused(Run.Status.FAILED, input, e);
    }
  }

  private void requireWithin(Declaration declared, Run run) {
    for (Write write : run.writes()) {
      Table table = service.table(write.row().table());
      if (!declared.writes().contains(table.name())) {
        require(!write.isWholeRow(), "an undeclared insert or delete");
        for (Field<?> field : table.fields()) {
          require(
              !write.touches(field.number())
                  || declared.writes().contains(table.name() + "." + field.name()),
              "an undeclared write");
        }
      }
    }
    for (Call call : run.calls()) {
      require(
          declared.calls().contains(call.service())
              || declared.calls().contains(call.service() + "." + call.handler()),
          "an undeclared call");
    }
  }

  private void requireRoom(String input, String answer) {
    long replaced = sum(ReplayRow::replacedBytes);
    require(replaced <= Limits.REPLACED_BYTES, Run.REPLACES_TOO_MUCH);
    long saved = sum(ReplayRow::savedBytes);
    long sent =
        Stream.concat(
                calls.values().stream().map(Call::input),
                effects.values().stream().map(Run.Effect::payload))
            .mapToLong(Execution::bytesOf)
            .sum();
    long recorded =
        bytesOf(input) + bytesOf(answer) + readBytes + replaced + sum(ReplayRow::writtenBytes);
    boolean onlyShrinksARow =
        rows.values().stream().filter(row -> row.write().isPresent()).count() == 1
            && sum(ReplayRow::writtenBytes) < replaced
            && recorded - replaced + 2 * sent <= Quota.PAGE_BYTES;
    boolean fits = saved <= Limits.ROW_BYTES && recorded + 2 * sent + saved <= ACTION_BYTES;
    require(fits || onlyShrinksARow, Run.TOO_LARGE);
  }

  private long sum(ToLongFunction<ReplayRow> bytes) {
    return rows.values().stream().mapToLong(bytes).sum();
  }

  private static long bytesOf(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  /** Only a request gives its serial numbers back. */
  private Run refused(Run.Status status, String input, Throwable cause) {
    // A query's rejection can be cited, so its words count, the SDK's own too.
    String reason =
        cause instanceof Rejection ? "%.2000s".formatted(cause.getMessage()) : cause.toString();
    Run run = Run.refused(status, input, reason, reads());
    return subject.action().origin() instanceof Origin.Request
        ? run
        : run.withSerials(List.copyOf(serials));
  }

  private <I extends Record> @Nullable Object invoke(Handler<I> handler, String input) {
    return handler.body().run(this, Json.read(input, handler.endpoint().input()));
  }

  private void edit(EditInput edit) {
    Table table = service.table(service.tableNumberOrThrow(edit.table()));
    ReplayRow row = row(table, edit.key());
    boolean creates =
        edit.kind() == EditInput.Kind.INSERT
            || (edit.kind() == EditInput.Kind.UPSERT && !row.exists());
    if (row.exists() == creates) {
      throw new Rejection("The row " + edit.key() + " is not as the edit needs it");
    }
    if (edit.kind() == EditInput.Kind.DELETE) {
      row.delete();
      return;
    }
    if (creates) {
      row.insert();
    }
    if (edit.fields() != null) {
      for (var member : edit.fields().properties()) {
        Field<?> field = table.field(member.getKey()).orElseThrow();
        row.put(field, JsonValues.fromJson(field, member.getValue()));
      }
    }
    if (edit.clear() != null) {
      edit.clear().forEach(name -> row.clear(table.field(name).orElseThrow()));
    }
  }

  private Reads reads() {
    var locals = new ArrayList<Reads.Local>();
    var guards = new ArrayList<Reads.Guard>();
    var remotes = new ArrayList<Reads.Remote>();
    rows.forEach(
        (ref, row) -> {
          locals.add(new Reads.Local(ref, row.readMask(), row.valuesRead()));
          guards.addAll(row.guards());
        });
    lookUps.forEach(
        (at, row) ->
            remotes.add(
                new Reads.Remote(
                    at.partition, at.row, at.point, row.readMask(), row.valuesRead(), false)));
    return new Reads(locals, guards, scans, remotes);
  }

  static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }

  private void count() {
    require(++operations <= Limits.CONTEXT_OPERATIONS, "too many operations");
  }

  private String output(String text) {
    outputChars += text.length();
    require(outputChars <= Limits.OUTPUT_CHARS, "too much output");
    return text;
  }

  private void countName(String name) {
    count();
    require(output(name).length() <= Limits.KEY_CHARS, "a name that is too long");
  }

  private static void requireRowKey(String key) {
    require(!key.isEmpty() && !key.startsWith("/"), "a key without its first part");
    require(key.length() <= Limits.KEY_CHARS, "a key that is too long");
  }

  private static String keyIn(String input, Endpoint<?> endpoint) {
    String key = Json.read(input, JsonNode.class).path(endpoint.keyField()).asText("");
    requireRowKey(key);
    require(!key.contains("/"), "a partition key with a slash");
    return key;
  }

  /** A record's other methods are left out if its receiver has no place for them. */
  private <I extends Record> String inputFor(Endpoint<I> endpoint, I input) {
    Deployment receiver = catalog.serviceOrThrow(endpoint.service());
    String whole = Json.admit(Json.write(input));
    if (receiver.takes(endpoint.name(), whole)) {
      return output(whole);
    }
    String components = Json.writeComponents(input);
    require(
        receiver.takes(endpoint.name(), components) || Json.fits(components, endpoint.input()),
        "an input that nobody could read");
    return output(components);
  }

  private void countRead(int bytes) {
    readBytes += bytes;
    require(readBytes <= Limits.READ_BYTES, "too much read");
  }

  @Override
  public String key() {
    return action.key();
  }

  @Override
  public String caller() {
    return switch (action.origin()) {
      case Origin.Request request -> request.principal();
      case Origin.Called called -> catalog.ofPartition(called.source()).name();
      case Origin.Result _ -> service.name();
    };
  }

  @Override
  public ReplayRow row(Table table, String key) {
    count();
    require(RowRef.partitionKey(key).equals(key()), "a row outside the action's key");
    requireRowKey(key);
    return rows.computeIfAbsent(
        new RowRef(ownTable(table), key),
        ref ->
            new ReplayRow(
                table,
                byNumber ? null : service.table(ref.table()),
                ref,
                view.row(ref),
                (cell, floor) -> view.atLeast(ref, cell, floor),
                this::count,
                this::countRead));
  }

  private int ownTable(Table table) {
    require(table.service().equals(service.name()), "a table of another service");
    return service.tableNumberOrThrow(table.name());
  }

  @Override
  public List<Row> scan(Table table, String from, String to, int limit) {
    count();
    require(
        (byNumber ? table : service.table(ownTable(table))).isScannable(),
        "a scan of a table that is not scannable");
    boolean endsInside = to.startsWith(key() + "/") || to.equals(key() + "0");
    require(from.startsWith(key() + "/") && endsInside, "a scan outside the key");
    require(limit >= 1 && limit <= Limits.SCAN_ROWS, "a scan's limit out of range");
    int number = ownTable(table);
    if (from.compareTo(to) >= 0) {
      return List.of();
    }

    UnaryOperator<List<String>> find = keys -> withOwnRows(keys, number, from, to, limit);
    Function<List<String>, String> end =
        find.andThen(found -> found.size() == limit ? found.getLast() + '\0' : to);
    List<String> stored = view.keys(number, from, to, limit + rows.size(), end);
    String covered = end.apply(stored);
    scans.add(new Reads.Scan(number, from, covered, View.below(stored, covered)));
    return find.apply(stored).stream().<Row>map(key -> row(table, key)).toList();
  }

  /** The first keys of a range, after the handler's own inserts and deletes. */
  private List<String> withOwnRows(
      List<String> stored, int number, String from, String to, int limit) {
    // The handler cannot have deleted more rows than it has touched.
    var visible = new TreeSet<>(stored.subList(0, Math.min(stored.size(), limit + rows.size())));
    rows.forEach(
        (ref, row) -> {
          boolean inRange = ref.key().compareTo(from) >= 0 && ref.key().compareTo(to) < 0;
          if (ref.table() == number && inRange && row.isReplaced()) {
            visible.remove(ref.key());
            if (row.exists()) {
              visible.add(ref.key());
            }
          }
        });
    return visible.stream().limit(limit).toList();
  }

  @Override
  public RowView lookUp(Table table, String key) {
    count();
    requireRowKey(key);
    Deployment owner = catalog.serviceOrThrow(table.service());
    int partition = owner.partitionOf(key);
    var row = new RowRef(owner.tableNumberOrThrow(table.name()), key);
    Position point = action.position();
    for (Reads.Remote first : action.run().reads().remotes()) {
      if (!first.cited() && first.partition() == partition && first.row().equals(row)) {
        point = first.point();
      }
    }
    ReplayRow found =
        lookUps.computeIfAbsent(
            new LookedUp(partition, row, point),
            at ->
                new ReplayRow(
                    table,
                    byNumber ? null : owner.table(row.table()),
                    row,
                    view.lookUp(partition, row, at.point),
                    null,
                    this::count,
                    this::countRead));
    require(lookUps.size() <= Limits.LOOKUPS, "too many look-ups");
    return found;
  }

  @Override
  public <I extends Record> void call(String name, Endpoint<I> endpoint, I input) {
    countName(name);
    require(catalog.find(endpoint.service()).isPresent(), "a call to an unknown service");
    require(byNumber || hasItsKeyField(endpoint), "a call by another key than its handler's");
    String json = inputFor(endpoint, input);
    add(
        new Call(
            name, endpoint.service(), endpoint.name(), keyIn(json, endpoint), json, calls.size()));
  }

  @Override
  public void call(String name, String callee, String handler, String key, String input) {
    countName(name);
    require(catalog.find(callee).isPresent(), "a call to an unknown service");
    add(new Call(name, callee, handler, key, output(input), calls.size()));
  }

  private void add(Call call) {
    require(calls.putIfAbsent(Calls.identity(call), call) == null, "the same call twice");
    require(calls.size() <= Limits.CALLS, "too many calls");
  }

  private boolean hasItsKeyField(Endpoint<?> endpoint) {
    List<String> keyFields =
        catalog.serviceOrThrow(endpoint.service()).service().handlers().stream()
            .filter(handler -> handler.endpoint().name().equals(endpoint.name()))
            .map(handler -> handler.endpoint().keyField())
            .toList();
    return keyFields.isEmpty() || keyFields.contains(endpoint.keyField());
  }

  @Override
  public <P extends Record> void effect(
      String name, EffectKind<P> kind, String reference, P payload) {
    countName(name);
    countName(reference);
    require(declaresKind.test(kind.name()), "an undeclared kind of effect");
    String json;
    if (kind.route() instanceof EffectKind.Inside<P>(var endpoint)) {
      json = inputFor(endpoint, payload);
      var _ = keyIn(json, endpoint);
      require(json.length() <= Limits.INPUT_CHARS, "a posting that is too large");
    } else {
      json = output(Json.admit(Json.write(payload)));
    }
    var effect = new Run.Effect(name, kind.name(), reference, json);
    require(effects.putIfAbsent(name, effect) == null, "two effects with one name");
  }

  @Override
  public Instant now() {
    return Instant.EPOCH.plus(action.wallMicros(), ChronoUnit.MICROS);
  }

  @Override
  public long random(String name) {
    return action.random(name);
  }

  @Override
  public UUID id(String name) {
    return action.id(name);
  }

  /** Any number will do for a new name, so the engine's is taken, and checked to be unique. */
  @Override
  public long serial(String sequence, String name) {
    countName(sequence);
    countName(name);
    Run.Serial serial =
        subject.serials().stream()
            .filter(issued -> issued.sequence().equals(sequence) && issued.name().equals(name))
            .findFirst()
            .orElseGet(() -> new Run.Serial(sequence, name, 0));
    serials.add(serial);
    return serial.number();
  }
}
