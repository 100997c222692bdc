package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.attach.Sending;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checks a table's {@code send} against the handler that is to take its rows. */
final class SendCompiler {
  private SendCompiler() {}

  static Sending.Target compile(Schema.Table table, RuleFile.Send send, Sending.Callees callees) {
    Sending.Callee callee = callees.handlers().get(send.to());
    Mistake.unless(
        callee != null,
        "%s is not among the handlers that this database may call: %s. List it under the database's `calls` in the cluster file"
            .formatted(send.to(), new TreeSet<>(callees.handlers().keySet())));
    JsonNode input = requireNonNull(callee).input();
    List<String> required = input.path("required").valueStream().map(JsonNode::asText).toList();
    List<String> known = input.path("properties").propertyStream().map(Map.Entry::getKey).toList();
    var members = new ArrayList<Sending.Member>();
    new TreeMap<>(send.input())
        .forEach(
            (member, column) -> {
              Mistake.unless(
                  known.contains(member),
                  "%s takes no %s. It takes: %s"
                      .formatted(send.to(), member, String.join(", ", known)));
              JsonNode schema = input.path("properties").path(member);
              members.add(
                  new Sending.Member(
                      member,
                      column,
                      type(member, schema, table.column(column)),
                      required.contains(member)));
            });
    for (String member : known) {
      Mistake.unless(
          send.input().containsKey(member)
              || !(required.contains(member) || member.equals(callee.keyField())),
          "%s needs %s. Give it a column under `input`".formatted(send.to(), member));
    }
    String[] names = send.to().split("\\.", 2);
    return new Sending.Target(names[0], names[1], callee.keyField(), members);
  }

  /** The columns of a sound {@code send} that must never get decimal places. */
  static Set<String> wholeColumns(RuleFile.Send send, Sending.Callees callees) {
    JsonNode members = requireNonNull(callees.handlers().get(send.to())).input().path("properties");
    return send.input().entrySet().stream()
        .filter(it -> typeOf(members.path(it.getKey())).equals("integer"))
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  private static String typeOf(JsonNode schema) {
    JsonNode types = schema.path("type");
    return (types.isArray() ? types.path(0) : types).asText("string");
  }

  private static Sending.Type type(String member, JsonNode schema, Schema.Column column) {
    String type = typeOf(schema);
    boolean fits =
        switch (type) {
          case "string" -> true;
          case "integer" -> Integer.valueOf(0).equals(column.places());
          case "number" -> column.isNumber();
          case "boolean" -> column.kind().equals("boolean");
          default -> false;
        };
    Mistake.unless(
        fits,
        "%s is of the type %s, which the column %s (%s) cannot fill"
            .formatted(
                member,
                type,
                column.name(),
                column.isNumber()
                    ? "a number" + (type.equals("integer") ? " with decimal places" : "")
                    : column.kind()));
    return switch (type) {
      case "string" -> Sending.Type.TEXT;
      case "boolean" -> Sending.Type.FLAG;
      default -> Sending.Type.NUMBER;
    };
  }
}
