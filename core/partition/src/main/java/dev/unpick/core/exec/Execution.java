package dev.unpick.core.exec;

import dev.unpick.core.Inputs;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The context of one run. It changes nothing: all that the handler does ends up in a {@link Run}.
 */
final class Execution implements Context, Sending.Calls {
  private final Catalog catalog;
  private final Deployment service;
  private final KeyReader keys;
  private final Action action;
  private final Source source;
  private final @Nullable Watched meter;

  private final Map<RowRef, OwnRow> rows = new LinkedHashMap<>();
  private final Map<Address, LookedUpRow> lookups = new LinkedHashMap<>();
  private final List<Reads.Guard> guards = new ArrayList<>();
  private final List<Reads.Scan> scans = new ArrayList<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<String, Run.Effect> effects = new LinkedHashMap<>();
  private final Map<List<String>, Run.Serial> serials = new LinkedHashMap<>();
  private Map<List<String>, Run.Serial> issued = Map.of();
  private int steps;
  private int questions;
  private int lastQuestion = Integer.MAX_VALUE;
  private long outputChars;
  private long readBytes;

  /**
   * What the source threw. It is not the handler's to catch, nor its failure. After an error the
   * engine's state may be half changed, so the host has to learn of it, and drop that state.
   */
  private @Nullable Throwable interruption;

  private record Address(int partition, RowRef row) {}

  Execution(
      Catalog catalog,
      Deployment service,
      KeyReader keys,
      Action action,
      Source source,
      @Nullable Watched meter) {
    this.meter = meter;
    this.catalog = catalog;
    this.service = service;
    this.keys = keys;
    this.action = action;
    this.source = source;
  }

  <T> T ask(Function<Source, T> question) {
    throwIfInterrupted();
    if (meter != null) {
      meter.pause();
    }
    try {
      if (++questions >= lastQuestion) {
        throw new Suspended();
      }
      return question.apply(source);
    } catch (RuntimeException | Error e) {
      interruption = e;
      throw e;
    } finally {
      if (meter != null) {
        meter.resume();
      }
    }
  }

  private void throwIfInterrupted() {
    switch (interruption) {
      case null -> {}
      case Error error -> throw error;
      default -> throw (RuntimeException) interruption;
    }
  }

  /** A context for running the same action again, which gets the same serial numbers. */
  Execution again() {
    var again = new Execution(catalog, service, keys, action, source, meter);
    again.issued = serials;
    return again;
  }

  /** The same for a run that was suspended. It stops where this one did, and asks no more. */
  Execution againUntilSuspended() {
    Execution again = again();
    again.lastQuestion = questions;
    return again;
  }

  Reads reads() {
    var local = new ArrayList<Reads.Local>();
    var remotes = new ArrayList<Reads.Remote>();
    rows.values().forEach(row -> row.addReadsTo(local));
    lookups.values().forEach(row -> row.addTo(remotes));
    return new Reads(local, guards, scans, remotes);
  }

  void step() {
    require(++steps <= Limits.CONTEXT_OPERATIONS, "operations", Limits.CONTEXT_OPERATIONS);
  }

  String output(String text) {
    outputChars += text.length();
    require(outputChars <= Limits.OUTPUT_CHARS, "characters of output", Limits.OUTPUT_CHARS);
    claimRoomIfLarge();
    return text;
  }

  void read(int bytes) {
    readBytes += bytes;
    require(readBytes <= Limits.READ_BYTES, "bytes of values read", Limits.READ_BYTES);
    claimRoomIfLarge();
  }

  private void claimRoomIfLarge() {
    if (readBytes + outputChars > QuotaMeter.LIMIT) {
      ask(
          from -> {
            from.claimRoom();
            return true;
          });
    }
  }

  private static void require(boolean within, String what, int limit) {
    if (!within) {
      throw new IllegalStateException("An action is limited to " + limit + " " + what);
    }
  }

  boolean guard(RowRef row, int cell, long floor) {
    boolean held = ask(from -> from.atLeast(row, cell, floor));
    guards.add(new Reads.Guard(row, cell, floor, held));
    return held;
  }

  @Override
  public String key() {
    return action.key();
  }

  @Override
  public String caller() {
    return switch (action.origin()) {
      case Origin.Request request -> request.principal();
      case Origin.Called call -> catalog.ofPartition(call.source()).name();
      case Origin.Result _ -> service.name();
    };
  }

  @Override
  public OwnRow row(Table table, String key) {
    step();
    if (!key.equals(action.key())) {
      requireUnderOwnKey(key);
    }
    var row = new RowRef(ownTable(table), Limits.checkRowKey(key));
    return rows.computeIfAbsent(
        row, _ -> new OwnRow(this, service, layout(service, row.table(), table), row));
  }

  /** A table as its owner has it, whatever the handler has declared under its name. */
  private Table layout(Deployment owner, int number, Table declared) {
    return catalog.trustsDeclarations() ? declared : owner.table(number);
  }

  int cellOf(Deployment owner, int table, Field<?> field) {
    return catalog.trustsDeclarations() ? field.number() : owner.cellOrThrow(table, field);
  }

  private int ownTable(Table table) {
    if (!table.service().equals(service.name())) {
      throw new IllegalArgumentException(
          table + " belongs to another service: look it up, or call that service");
    }
    return service.tableNumberOrThrow(table.name());
  }

  private void requireUnderOwnKey(String key) {
    if (!key.startsWith(action.key()) || !key.startsWith("/", action.key().length())) {
      throw new IllegalArgumentException(
          "\"%.60s\" is not under this action's key: it must start with \"%s/\""
              .formatted(key, action.key()));
    }
  }

  @Override
  public List<Row> scan(Table table, String from, String to, int limit) {
    step();
    int number = ownTable(table);
    requireUnderOwnKey(from);
    if (!to.equals(action.key() + "0")) {
      requireUnderOwnKey(to);
    }
    if (!layout(service, number, table).isScannable() || limit < 1 || limit > Limits.SCAN_ROWS) {
      throw new IllegalArgumentException(
          "A scan needs a scannable table and a limit from 1 to " + Limits.SCAN_ROWS);
    }
    if (from.compareTo(to) >= 0) {
      return List.of();
    }
    var replaced = new ArrayList<OwnRow>(0);
    for (OwnRow row : rows.values()) {
      if (row.isReplaced()
          && row.row.table() == number
          && row.key().compareTo(from) >= 0
          && row.key().compareTo(to) < 0) {
        replaced.add(row);
      }
    }
    Function<List<String>, String> end = keys -> keys.size() == limit ? keys.getLast() + "\0" : to;
    Function<List<String>, List<String>> find = keys -> visible(keys, replaced, limit);
    List<String> stored =
        ask(data -> data.scan(number, from, to, limit + replaced.size(), find.andThen(end)));
    List<String> found = find.apply(stored);
    String covered = end.apply(found);
    scans.add(
        new Reads.Scan(
            number, from, covered, Reads.Scan.firstBelow(stored, covered, stored.size())));
    var handles = new Row[found.size()];
    Arrays.setAll(handles, index -> row(table, found.get(index)));
    return List.of(handles);
  }

  private static List<String> visible(List<String> stored, List<OwnRow> replaced, int limit) {
    if (replaced.isEmpty() && stored.size() <= limit) {
      return stored;
    }
    var visible = new TreeSet<>(stored);
    for (OwnRow row : replaced) {
      if (row.exists()) {
        visible.add(row.key());
      } else {
        visible.remove(row.key());
      }
    }
    return visible.stream().limit(limit).toList();
  }

  @Override
  public RowView lookUp(Table table, String key) {
    step();
    Deployment owner = catalog.serviceOrThrow(table.service());
    var row = new RowRef(owner.tableNumberOrThrow(table.name()), Limits.checkRowKey(key));
    var address = new Address(owner.partitionOf(key), row);
    LookedUpRow handle = lookups.get(address);
    if (handle == null) {
      require(lookups.size() < Limits.LOOKUPS, "look-ups", Limits.LOOKUPS);
      ask(
          from -> {
            from.willLookUp(address.partition, row);
            return row;
          });
      handle =
          new LookedUpRow(this, owner, layout(owner, row.table(), table), row, address.partition);
      lookups.put(address, handle);
    }
    return handle;
  }

  @Override
  public <I extends Record> void call(String name, Endpoint<I> endpoint, I input) {
    Deployment target = catalog.serviceOrThrow(endpoint.service());
    if (!catalog.trustsDeclarations()) {
      target.requireKeyField(endpoint);
    }
    call(
        name,
        target.name(),
        endpoint.name(),
        keys.read(endpoint, input),
        Inputs.write(target, endpoint, input));
  }

  @Override
  public void call(String name, String callee, String handler, String key, String input) {
    require(calls.size() < Limits.CALLS, "calls", Limits.CALLS);
    var call =
        new Call(
            label(name),
            catalog.serviceOrThrow(callee).name(),
            handler,
            key,
            output(input),
            calls.size());
    if (calls.putIfAbsent(call.identity(), call) != null) {
      throw new IllegalArgumentException(
          "This action already has a call named " + name + " to " + callee + "." + handler);
    }
  }

  @Override
  public <P extends Record> void effect(
      String name, EffectKind<P> kind, String reference, P payload) {
    if (service.effect(kind.name()) == null) {
      throw new IllegalArgumentException(
          service.name() + " does not declare the effect " + kind.name());
    }
    if (kind.route() instanceof EffectKind.Inside<P>(var endpoint)) {
      var _ = keys.read(endpoint, payload);
    }
    var effect =
        new Run.Effect(
            label(name),
            kind.name(),
            label(reference),
            output(Inputs.payload(catalog, kind, payload)));
    if (effects.putIfAbsent(name, effect) != null) {
      throw new IllegalArgumentException("This action already has an effect named " + name);
    }
  }

  private String label(String name) {
    step();
    require(
        name.length() <= Limits.KEY_CHARS, "characters in a name or reference", Limits.KEY_CHARS);
    return output(name);
  }

  @Override
  public Instant now() {
    return Instant.EPOCH.plusNanos(action.wallMicros() * 1000);
  }

  @Override
  public long random(String name) {
    return action.random(name);
  }

  @Override
  public UUID id(String name) {
    return action.id(name);
  }

  @Override
  public long serial(String sequence, String name) {
    return serials
        .computeIfAbsent(
            List.of(label(sequence), label(name)),
            key ->
                issued.containsKey(key)
                    ? issued.get(key)
                    : new Run.Serial(sequence, name, ask(from -> from.serial(sequence, name))))
        .number();
  }

  void requireNoChange() {
    var writes = new ArrayList<Write>();
    rows.values().forEach(row -> row.addWriteTo(writes));
    if (!(writes.isEmpty() && calls.isEmpty() && effects.isEmpty() && serials.isEmpty())) {
      throw new IllegalStateException(
          "A read-only handler may not write, call, send an effect or take a serial number");
    }
  }

  /**
   * Asked once the handler has ended, so that it cannot catch the answer, nor be metered for it.
   */
  private boolean replacesTooMuch() {
    long bytes = 0;
    for (OwnRow row : rows.values()) {
      bytes += row.replacedBytes(source);
      if (bytes > Limits.REPLACED_BYTES) {
        return true;
      }
    }
    return false;
  }

  Run finish(Run.Status status, String input, String answer) {
    throwIfInterrupted();
    if (status == Run.Status.DONE && replacesTooMuch()) {
      return finish(Run.Status.FAILED, input, Run.REPLACES_TOO_MUCH);
    }
    Reads reads = reads();
    if (status != Run.Status.DONE) {
      // A refused request stays refused. Anything else may run again, and must get the same
      // numbers.
      return Run.refused(status, input, answer, reads)
          .withSerials(
              action.origin() instanceof Origin.Request
                  ? List.of()
                  : List.copyOf(serials.values()));
    }
    var writes = new ArrayList<Write>();
    rows.values().forEach(row -> row.addWriteTo(writes));
    var run =
        new Run(
            status,
            input,
            answer,
            reads,
            writes,
            valuesOf(calls),
            valuesOf(effects),
            valuesOf(serials));
    String tooLarge = source.whyTooLarge(run);
    return tooLarge == null ? run : finish(Run.Status.FAILED, input, tooLarge);
  }

  /** Of the same two classes as a decoded list. */
  private static <T> List<T> valuesOf(Map<?, T> map) {
    return map.isEmpty() ? List.of() : new ArrayList<>(map.values());
  }
}
