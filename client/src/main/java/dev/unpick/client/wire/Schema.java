package dev.unpick.client.wire;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** The services that a token reaches. */
public record Schema(String cluster, List<Service> services) {
  public record Service(String name, int partitions, List<Table> tables, List<Handler> handlers) {}

  public record Table(String name, List<Field> fields, boolean handlersOnly) {}

  /** The type is text, integer, decimal, flag, bytes or counter. */
  public record Field(String name, String type) {}

  /**
   * A handler that clients may invoke.
   *
   * @param input a JSON Schema
   */
  public record Handler(
      String name,
      int version,
      String description,
      String keyField,
      ObjectNode input,
      boolean readOnly) {}
}
