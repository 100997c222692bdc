package dev.unpick.sdk;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tables, handlers and kinds of outside effect under one name. Tables are stored by their order
 * here, so later versions may only add tables at the end.
 */
public record Service(
    String name,
    List<Table> tables,
    List<Handler<?>> handlers,
    List<EffectKind<?>> effects,
    Set<Set<Field<?>>> independent) {

  public static Builder named(String name) {
    return new Builder(Names.check("service", name));
  }

  /** Whether a write to one field stands even if the other, which its author had read, changes. */
  public boolean areIndependent(Field<?> one, Field<?> other) {
    return !one.equals(other) && independent.contains(Set.of(one, other));
  }

  /** The same service, with each handler replaced. */
  public Service withHandlers(UnaryOperator<Handler<?>> change) {
    return new Service(name, tables, handlers.stream().map(change).toList(), effects, independent);
  }

  /** Collects a service's parts and checks that they fit. */
  public static final class Builder {
    private final String name;
    private final Map<String, Table> tables = new LinkedHashMap<>();
    private final Map<String, Handler<?>> handlers = new LinkedHashMap<>();
    private final Map<String, EffectKind<?>> effects = new LinkedHashMap<>();
    private final Set<Set<Field<?>>> independent = new HashSet<>();

    private Builder(String name) {
      this.name = name;
    }

    public Builder tables(Table... more) {
      for (Table table : more) {
        add(tables, table.service(), "table " + table.name(), table);
      }
      return this;
    }

    public Builder handler(Handler<?> handler) {
      String what = "handler " + handler.endpoint().name() + " version " + handler.version();
      add(handlers, handler.endpoint().service(), what, handler);
      return this;
    }

    public Builder effect(EffectKind<?> kind) {
      String owner =
          Stream.concat(kind.resultHandler().stream(), kind.leftHandler().stream())
              .map(Endpoint::service)
              .filter(service -> !service.equals(name))
              .findAny()
              .orElse(name);
      add(effects, owner, "effect " + kind.name(), kind);
      return this;
    }

    /** Declares a field of this service independent of each of the others, in both directions. */
    public Builder independent(Field<?> field, Field<?>... others) {
      for (Field<?> other : others) {
        independent.add(Set.of(field, other));
      }
      return this;
    }

    private <T> void add(Map<String, T> parts, String owner, String what, T part) {
      if (!owner.equals(name)) {
        throw new IllegalArgumentException("The " + what + " is for " + owner + ", not " + name);
      }
      if (parts.putIfAbsent(what, part) != null) {
        throw new IllegalArgumentException(name + " has the " + what + " twice");
      }
    }

    public Service build() {
      return new Service(
          name,
          List.copyOf(tables.values()),
          List.copyOf(handlers.values()),
          List.copyOf(effects.values()),
          Set.copyOf(independent));
    }
  }
}
