package dev.unpick.sdk;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A table of one service. A row's key is text, and the part before its first {@code /} is the
 * partition key: a handler running for key {@code 17} owns the rows {@code 17} and {@code 17/...}.
 *
 * <p>Fields are stored by the order of their declaration, so later versions may only add fields at
 * the end. Code that looks up another service's table may declare it for itself, with only the
 * fields that it reads. They are matched to the owner's by name, and must have the same types.
 */
public final class Table implements Writable {
  public static final int MAX_FIELDS = 63;

  private final String service;
  private final String name;
  private final boolean scannable;
  private final List<Field<?>> fields = new ArrayList<>();
  private boolean handlersOnly;

  private Table(String service, String name, boolean scannable) {
    this.service = Names.check("service", service);
    this.name = Names.check("table", name);
    this.scannable = scannable;
  }

  public static Table of(String service, String name) {
    return new Table(service, name, false);
  }

  /** A table that handlers may {@link Context#scan scan}. It remembers the keys of deleted rows. */
  public static Table scannable(String service, String name) {
    return new Table(service, name, true);
  }

  /** Refuses every direct edit, whoever makes it, so that the handlers' rules always hold. */
  public Table handlersOnly() {
    handlersOnly = true;
    return this;
  }

  public Field<String> text(String field) {
    return declare(field, Field.Type.TEXT);
  }

  public Field<Long> integer(String field) {
    return declare(field, Field.Type.INTEGER);
  }

  /** An exact number that keeps its scale: 1.10 stays 1.10. */
  public Field<BigDecimal> decimal(String field) {
    return declare(field, Field.Type.DECIMAL);
  }

  public Field<Boolean> flag(String field) {
    return declare(field, Field.Type.FLAG);
  }

  public Field<byte[]> bytes(String field) {
    return declare(field, Field.Type.BYTES);
  }

  /** A whole number that starts at zero and takes adds and guards. Keep money in minor units. */
  public Field<Long> counter(String field) {
    return declare(field, Field.Type.COUNTER);
  }

  private <T> Field<T> declare(String fieldName, Field.Type type) {
    if (field(Names.check("field", fieldName)).isPresent()) {
      throw new IllegalArgumentException(this + " already has a field " + fieldName);
    }
    if (fields.size() == MAX_FIELDS) {
      throw new IllegalArgumentException(this + " has more than " + MAX_FIELDS + " fields");
    }
    var field = new Field<T>(this, fieldName, type, fields.size() + 1);
    fields.add(field);
    return field;
  }

  public String service() {
    return service;
  }

  public String name() {
    return name;
  }

  public boolean isScannable() {
    return scannable;
  }

  public boolean isHandlersOnly() {
    return handlersOnly;
  }

  public List<Field<?>> fields() {
    return Collections.unmodifiableList(fields);
  }

  public Optional<Field<?>> field(String fieldName) {
    return fields.stream().filter(field -> field.name().equals(fieldName)).findFirst();
  }

  @Override
  public String toString() {
    return service + "." + name;
  }
}
