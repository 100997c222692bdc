package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Reads;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The actions whose repair may have to wait for absent services, by the manual's rule. It ignores
 * time, and takes all releases together, so it errs towards waiting. Fields are named as in {@link
 * ObservedReads}.
 */
final class Reach {
  private static final String ANY_HANDLER = "*";

  /** A handler, or the direct edits of one table. */
  private static final class Code {
    final String service;
    final String name;
    final Set<String> own = new HashSet<>();
    final Set<String> remote = new HashSet<>();
    final Set<String> writes = new HashSet<>();
    final Set<String> calls = new HashSet<>();

    Code(String service, String name) {
      this.service = service;
      this.name = name;
    }
  }

  /** An action, with all that it may write. */
  private record Step(Code code, Set<String> writes) {}

  private record Key(String service, String key) {}

  private final Catalog catalog;
  private final Set<String> absent;
  private final Map<String, Code> codes = new HashMap<>();
  private final Map<Key, Map<ActionId, Step>> keys = new HashMap<>();
  private final Set<String> reachedFields = new HashSet<>();
  private final Set<String> reachedCalls = new HashSet<>();
  private final Set<ActionId> held = new HashSet<>();

  /** By key, the fields that could change, and those that have to switch together with them. */
  private final Map<Key, Set<String>> waiting = new HashMap<>();

  private Reach(Catalog catalog, Set<String> absent) {
    this.catalog = catalog;
    this.absent = absent;
  }

  Set<ActionId> heldActions() {
    return held;
  }

  /**
   * Whether the manual lets a request wait for the absent services, once something has switched.
   *
   * @param switched the fields that have under its key
   */
  boolean mayHoldUp(Deployment service, String handler, String key, Set<String> switched) {
    Code code = code(service, handler);
    var relied = new HashSet<>(code.remote);
    relied.removeIf(
        field ->
            !reachedFields.contains(field)
                && waiting.values().stream().noneMatch(fields -> fields.contains(field)));
    code.own.stream()
        .filter(waiting.getOrDefault(new Key(service.name(), key), Set.of())::contains)
        .forEach(relied::add);
    return !reachedFields.containsAll(relied)
        || (!relied.isEmpty() && !Collections.disjoint(code.writes, switched))
        || (!code.calls.isEmpty()
            && !(relied.isEmpty() && Collections.disjoint(code.own, reachedFields)));
  }

  /** The stores are those of partition 1 and on. */
  static Reach follow(Set<String> absent, Application application, List<? extends Store> stores) {
    var reach = new Reach(application.catalog(), absent);
    for (Catalog release : application.releases()) {
      for (Deployment service : release.services()) {
        service.service().handlers().forEach(it -> reach.add(service, it, application.reads()));
      }
    }
    for (int partition = 1; partition <= stores.size(); partition++) {
      for (var revised : Replicas.history(stores.get(partition - 1)).values()) {
        reach.add(partition, revised.action());
      }
    }
    reach.followBetweenKeys();
    reach.keys.forEach(reach::followWithinKey);
    return reach;
  }

  private Code code(Deployment service, String handler) {
    return codes.computeIfAbsent(
        service.name() + "." + handler, name -> new Code(service.name(), name));
  }

  private void add(Deployment service, Handler<?> handler, ObservedReads reads) {
    Code code = code(service, handler.endpoint().name());
    code.own.addAll(reads.of(code.name).own());
    code.remote.addAll(reads.of(code.name).lookedUp());
    Declaration declared = handler.declaration();
    code.calls.addAll(declared == null ? List.of(ANY_HANDLER) : declared.calls());
    for (Table table : service.service().tables()) {
      if (declared == null || declared.writes().contains(table.name())) {
        code.writes.addAll(all(table));
      }
    }
    if (declared != null) {
      declared.writes().forEach(name -> code.writes.add(service.name() + "." + name));
    }
  }

  private static List<String> all(Table table) {
    return Stream.concat(Stream.of(table), table.fields().stream()).map(Object::toString).toList();
  }

  /** With the field that an amendment may add. */
  private static List<String> named(EditInput edit, Table table) {
    var names = new ArrayList<>(List.of(table.fields().getFirst().toString()));
    Objects.requireNonNull(edit.fields())
        .fieldNames()
        .forEachRemaining(name -> names.add(table + "." + name));
    return names;
  }

  private void add(int partition, Action action) {
    Deployment service = catalog.ofPartition(partition);
    Code code;
    Set<String> writes;
    if (action.handler().equals(Action.EDIT)) {
      EditInput edit = Json.read(action.run().input(), EditInput.class);
      Table table = service.table(service.tableNumberOrThrow(edit.table()));
      code = code(service, Action.EDIT + edit.table());
      code.own.add(table.toString());
      writes = new HashSet<>(edit.kind() == EditInput.Kind.SET ? named(edit, table) : all(table));
      code.writes.addAll(writes);
    } else if (action.isErasure()) {
      code = code(service, action.handler());
      writes = new HashSet<>();
      for (Table table : service.service().tables()) {
        writes.addAll(all(table));
      }
    } else {
      code = code(service, action.handler());
      writes = code.writes;
    }
    for (Reads.Remote cited : action.run().reads().citations()) {
      Deployment source = catalog.ofPartition(cited.partition());
      for (long cells = cited.mask() | Cells.EXISTENCE; cells != 0; cells &= cells - 1) {
        code.remote.add(source.cellName(cited.row().table(), Cells.first(cells)));
      }
    }
    keys.computeIfAbsent(new Key(service.name(), action.key()), _ -> new HashMap<>())
        .put(new ActionId(partition, action.position()), new Step(code, writes));
  }

  /** A call that a replay adds waits behind any other of its service to the same one. */
  private List<String> callsAheadOf(Code code) {
    List<String> targets = code.calls.stream().map(Reach::serviceOf).toList();
    return codes.values().stream()
        .filter(other -> other.service.equals(code.service))
        .flatMap(other -> other.calls.stream())
        .flatMap(call -> call.equals(ANY_HANDLER) ? targets.stream() : Stream.of(call))
        .filter(call -> targets.contains(serviceOf(call)))
        .toList();
  }

  private static String serviceOf(String callee) {
    return callee.replaceFirst("\\..*", "");
  }

  private void followBetweenKeys() {
    for (String name : absent) {
      Deployment service = catalog.serviceOrThrow(name);
      service
          .service()
          .tables()
          .forEach(table -> code(service, Action.EDIT).writes.addAll(all(table)));
    }
    exhaust(
        codes.values(),
        code -> {
          if (!isReachedFromOutside(code) && Collections.disjoint(code.own, reachedFields)) {
            return false;
          }
          reachedFields.addAll(code.writes);
          reachedFields.add(catalog.serviceOrThrow(code.service).cellName(RowRef.ANSWERS, 0));
          reachedCalls.addAll(code.calls);
          reachedCalls.addAll(callsAheadOf(code));
          return true;
        });
  }

  private boolean isCallable(Code code) {
    return !code.name.contains("$")
        && !Collections.disjoint(reachedCalls, List.of(ANY_HANDLER, code.service, code.name));
  }

  private boolean isReachedFromOutside(Code code) {
    return absent.contains(code.service)
        || isCallable(code)
        || !Collections.disjoint(code.remote, reachedFields);
  }

  private void followWithinKey(Key key, Map<ActionId, Step> actions) {
    var fields = new HashSet<String>();
    waiting.put(key, fields);
    codes.values().stream()
        .filter(code -> code.service.equals(key.service) && isCallable(code))
        .forEach(code -> fields.addAll(code.writes));
    exhaust(
        actions.entrySet(),
        action -> {
          Code code = action.getValue().code;
          Set<String> writes = action.getValue().writes;
          if (!isReachedFromOutside(code)
              && Collections.disjoint(code.own, fields)
              && Collections.disjoint(writes, fields)) {
            return false;
          }
          fields.addAll(writes);
          held.add(action.getKey());
          return true;
        });
  }

  /** Offers the items until no more are taken. */
  private static <T> void exhaust(Collection<T> items, Predicate<T> takes) {
    var left = new ArrayList<>(items);
    boolean tookAny = true;
    while (tookAny) {
      tookAny = left.removeIf(takes);
    }
  }
}
