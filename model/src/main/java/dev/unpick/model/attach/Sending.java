package dev.unpick.model.attach;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a transaction inserted in a table, each of which is one call.
 *
 * @param alias for a table whose name is too long for a call's. Release 0.7.0 only cut that short
 */
public record Sending(
    String table, long id, @Nullable String alias, Target target, List<Row> rows) {
  private static final int TABLE_CHARS = 50;

  /** Of the values that one row sends. */
  public static final int MOST_CHARS = 10_000;

  /** A handler, and how a row becomes its input. */
  public record Target(String service, String handler, String keyField, List<Member> members) {
    public boolean sends(String column) {
      return members.stream().anyMatch(it -> it.column.equals(column));
    }
  }

  /** A member of the input. */
  public record Member(String name, String column, Type type, boolean required) {}

  /** What a member takes. */
  public enum Type {
    TEXT,
    NUMBER,
    FLAG
  }

  /**
   * One row as the transaction left it.
   *
   * @param values by column, without the nulls. Null if they are too long, or were not read
   * @param derivedEarlier the sent columns with rules, if an earlier part of the transaction
   *     inserted the row
   * @param obstacle if it stands for all rows that the adapter could not follow
   */
  public record Row(
      String key,
      @Nullable Map<String, String> values,
      @Nullable List<Shape.Column> derivedEarlier,
      @Nullable Obstacle obstacle) {
    public static Row someOf(long xid, Obstacle why) {
      return new Row("(a row of the xid %d)".formatted(xid), null, null, why);
    }

    /** Why it has no values. */
    String lack() {
      return switch (obstacle) {
        case null -> "its values have over %d characters".formatted(MOST_CHARS);
        case UNREADABLE ->
            "it has a character that Unicode lacks, is too large for the adapter's memory, or has"
                + " columns that were altered with event triggers off. It is in unpick.unread";
        case MOVED ->
            "it may only have been moved from another partition, which has sent it. Check which"
                + " of that transaction's rows were sent";
        case REWRITTEN ->
            "that transaction inserted rows, rewrote the table and then changed rows, so its new"
                + " rows cannot be told from the old. Check which of them were sent";
      };
    }
  }

  /** Why the adapter cannot say which rows to send. A journal stores these by their order. */
  public enum Obstacle {
    UNREADABLE,
    MOVED,
    REWRITTEN
  }

  /** The handlers that an attached database may call, by {@code service.handler}. */
  public record Callees(Map<String, Callee> handlers) {}

  /** Its input is a JSON Schema. */
  public record Callee(String keyField, JsonNode input) {}

  /** A handler's context that also takes the input of a call as JSON. */
  public interface Calls {
    void call(String name, String service, String handler, String key, String input);
  }

  /** With no rows yet. */
  public static Sending of(String table, long id, Target target) {
    String alias = table.length() > TABLE_CHARS ? "%.30s#%x".formatted(table, id) : null;
    return new Sending(table, id, alias, target, new ArrayList<>());
  }

  public String callName(String row) {
    return (alias != null ? alias : table.substring(0, Math.min(table.length(), TABLE_CHARS)))
        + " "
        + row;
  }

  /** Makes the call of a row with some values, or says why it cannot. */
  @Nullable String send(Calls calls, String row, Map<String, String> values) {
    ObjectNode input = Json.MAPPER.createObjectNode();
    for (Member member : target.members) {
      String value = values.get(member.column);
      BigDecimal number = CellChange.number(value);
      if (value == null) {
        if (member.required || member.name.equals(target.keyField)) {
          return member.column + " is null";
        }
      } else if (member.type != Type.NUMBER) {
        input.set(
            member.name,
            member.type == Type.TEXT
                ? input.textNode(value)
                : input.booleanNode(value.equals("t")));
      } else if (number == null || Limits.isTooLong(number)) {
        return member.column + " is not a finite number, or is too long";
      } else {
        input.put(member.name, number);
      }
    }
    String key = input.path(target.keyField).asText();
    if (key.isEmpty() || key.contains("/") || key.length() > Limits.KEY_CHARS) {
      return "%s is its key, which needs 1 to %d characters and no /"
          .formatted(target.keyField, Limits.KEY_CHARS);
    }
    calls.call(callName(row), target.service, target.handler, key, Json.write(input));
    return null;
  }
}
