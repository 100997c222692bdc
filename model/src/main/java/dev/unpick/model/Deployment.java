package dev.unpick.model;

import dev.unpick.model.attach.Attached;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A service as a cluster runs it, with its parts indexed by name. */
public final class Deployment {
  private final Service service;
  private final int firstPartition;
  private final int partitions;
  private final Map<String, Integer> tables = new HashMap<>();
  private final Map<String, TreeMap<Integer, Handler<?>>> handlers = new HashMap<>();
  private final Map<String, EffectKind<?>> effects = new HashMap<>();
  private final IdentityHashMap<Handler<?>, DeclaredOutputs> outputs = new IdentityHashMap<>();

  /**
   * Each table's fields as they were when it was loaded, and as the partitions have stored them.
   */
  private final List<Map<String, Field<?>>> fields = new ArrayList<>();

  Deployment(Service service, int firstPartition, int partitions) {
    this.service = service;
    this.firstPartition = firstPartition;
    this.partitions = partitions;
    service.tables().forEach(table -> tables.put(table.name(), tables.size()));
    for (Table table : service.tables()) {
      var byName = new HashMap<String, Field<?>>();
      table.fields().forEach(field -> byName.put(field.name(), field));
      fields.add(byName);
    }
    service.effects().forEach(kind -> effects.put(kind.name(), kind));
    for (Handler<?> handler : service.handlers()) {
      handlers
          .computeIfAbsent(handler.endpoint().name(), _ -> new TreeMap<>())
          .put(handler.version(), handler);
      outputs.put(handler, resolve(handler));
    }
  }

  private DeclaredOutputs resolve(Handler<?> handler) {
    Declaration declaration = handler.declaration();
    try {
      return declaration == null ? DeclaredOutputs.ANYTHING : DeclaredOutputs.of(declaration, this);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "The declaration of %s is wrong: %s".formatted(handler.endpoint(), e.getMessage()), e);
    }
  }

  /** What one of this service's own handlers may do. */
  public DeclaredOutputs outputsOf(Handler<?> handler) {
    return Objects.requireNonNull(outputs.get(handler));
  }

  /** What any version of a handler may do. That is nothing if this release has none. */
  public DeclaredOutputs outputsOf(String handler) {
    var versions = handlers.get(handler);
    return versions == null
        ? DeclaredOutputs.NOTHING
        : versions.values().stream()
            .map(this::outputsOf)
            .reduce(DeclaredOutputs::plus)
            .orElseThrow();
  }

  public Service service() {
    return service;
  }

  public String name() {
    return service.name();
  }

  public int firstPartition() {
    return firstPartition;
  }

  public int partitions() {
    return partitions;
  }

  /** The partition of a row's key or an action's key. */
  public int partitionOf(String key) {
    return firstPartition + (partitions == 1 ? 0 : Catalog.shard(key, partitions));
  }

  public Table table(int number) {
    return service.tables().get(number);
  }

  public int tableNumberOrThrow(String table) {
    Integer number = tables.get(table);
    if (number == null) {
      throw new IllegalArgumentException(
          Attached.is(service())
              ? "%s is an attached database. Read and write %s there".formatted(name(), table)
              : "%s has no table %s. It has: %s"
                  .formatted(name(), table, new TreeSet<>(tables.keySet())));
    }
    return number;
  }

  Field<?> fieldOrThrow(int table, String field) {
    Field<?> own = fields.get(table).get(field);
    if (own == null) {
      throw new IllegalArgumentException(
          "%s has no field %s. It has: %s"
              .formatted(table(table), field, new TreeSet<>(fields.get(table).keySet())));
    }
    return own;
  }

  /** The cell that a field's name has here. Its user may have declared the table for itself. */
  public int cellOrThrow(int table, Field<?> declared) {
    Field<?> own = fieldOrThrow(table, declared.name());
    if (own.type() != declared.type()) {
      throw new IllegalArgumentException(
          "%s has the type %s, but the handler declares it as %s"
              .formatted(own, own.type(), declared.type()));
    }
    return own.number();
  }

  /** A caller that declared another key field would run the handler for the wrong key. */
  public void requireKeyField(Endpoint<?> declared) {
    var versions = handlers.get(declared.name());
    if (versions == null) {
      return;
    }
    for (Handler<?> version : versions.values()) {
      if (version.endpoint().keyField().equals(declared.keyField())) {
        return;
      }
    }
    throw new IllegalArgumentException(
        "%s has the key %s, but the caller declares %s"
            .formatted(
                declared,
                versions.lastEntry().getValue().endpoint().keyField(),
                declared.keyField()));
  }

  /**
   * Refuses to key a handler by another member of the same input than an earlier release did. A
   * retry would then go to another partition than its first try, and run again.
   */
  public void requireKeysOf(List<Service> earlier) {
    for (Service before : earlier) {
      if (partitions > 1 && before.name().equals(name())) {
        var old = new Deployment(before, firstPartition, partitions);
        old.handlers.forEach(
            (name, versions) ->
                requireKey(latest(name), versions.lastEntry().getValue().endpoint()));
      }
    }
  }

  /** Whether one input has all the members that another requires. */
  private static boolean covers(Endpoint<?> one, Endpoint<?> other) {
    List<String> names =
        Arrays.stream(one.input().getRecordComponents()).map(RecordComponent::getName).toList();
    return Arrays.stream(other.input().getRecordComponents())
        .allMatch(
            part ->
                names.contains(part.getName())
                    || part.getAnnotatedType().isAnnotationPresent(Nullable.class));
  }

  private static void requireKey(@Nullable Handler<?> handler, Endpoint<?> old) {
    String oldKey = old.keyField();
    if (handler != null
        && !handler.endpoint().keyField().equals(oldKey)
        && covers(handler.endpoint(), old)
        && covers(old, handler.endpoint())) {
      throw new IllegalArgumentException(
          "%s had the key %s, and now has %s, so a retry could run twice. Give the new handler another name"
              .formatted(handler.endpoint(), oldKey, handler.endpoint().keyField()));
    }
  }

  /** Whether some version of a handler can read an input. It runs their records' constructors. */
  public boolean takes(String handler, String input) {
    var versions = handlers.get(handler);
    return versions != null
        && versions.descendingMap().values().stream()
            .anyMatch(version -> Json.fits(input, version.endpoint().input()));
  }

  /** The highest version of each handler. */
  public Map<String, Integer> latestVersions() {
    var latest = new TreeMap<String, Integer>();
    handlers.forEach((name, versions) -> latest.put(name, versions.lastKey()));
    return latest;
  }

  /** Highest first. */
  public Set<Integer> versionsBelow(String handler, int version) {
    var versions = handlers.get(handler);
    return versions == null ? Set.of() : versions.headMap(version, false).descendingKeySet();
  }

  /** The version that new actions run, once this release is active. */
  public @Nullable Handler<?> latest(String handler) {
    var versions = handlers.get(handler);
    return versions == null ? null : versions.lastEntry().getValue();
  }

  public @Nullable Handler<?> handler(String handler, int version) {
    var versions = handlers.get(handler);
    return versions == null ? null : versions.get(version);
  }

  public @Nullable EffectKind<?> effect(String kind) {
    return effects.get(kind);
  }

  /** A cell's name for people: {@code orders.lines.price}, or just the table for existence. */
  public String cellName(int table, int cell) {
    if (table >= service.tables().size()) {
      return table == RowRef.ANSWERS ? "an answer from " + name() : name();
    }
    List<Field<?>> all = table(table).fields();
    return (cell >= 1 && cell <= all.size() ? all.get(cell - 1) : table(table)).toString();
  }
}
