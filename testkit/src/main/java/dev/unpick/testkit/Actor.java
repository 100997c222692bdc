package dev.unpick.testkit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Value;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A person or an agent using a {@link TestCluster}. Its next write cites all that it has read since
 * its last one. A write that is refused throws {@link RefusedException}.
 */
public final class Actor {
  private final TestCluster test;
  private final Caller caller;
  private final List<Receipt> receipts = new ArrayList<>();

  Actor(TestCluster test, Caller caller) {
    this.test = test;
    this.caller = caller;
  }

  public <I extends Record> Reply.Done call(Endpoint<I> endpoint, I input) {
    String key = Json.MAPPER.valueToTree(input).path(endpoint.keyField()).asText();
    var command = new Command.Invoke(caller, "", endpoint.name(), Json.write(input), cited());
    return test.send(endpoint.service(), key, command, Reply.Done.class);
  }

  /** The field's value, or null if it or its row is missing. */
  public <T> @Nullable T read(Field<T> field, String key) {
    Receipt receipt = readRow(field.table(), key, field.name()).receipt();
    int cell =
        test.cluster()
            .catalog()
            .ofPartition(receipt.partition())
            .cellOrThrow(receipt.row().table(), field);
    return receipt.values().exists() ? receipt.values().get(cell).as(field) : null;
  }

  /** Reads the named fields of a row, or all of them. */
  public Reply.Read readRow(Table table, String key, String... fields) {
    var command = new Command.Get(table.name(), key, List.of(fields));
    Reply.Read read = test.send(table.service(), key, command, Reply.Read.class);
    cite(read.receipt());
    return read;
  }

  /** Cites a receipt in the next write, such as that of a handler's answer. */
  public Actor cite(Receipt receipt) {
    receipts.add(receipt);
    return this;
  }

  public <T> Reply.Done set(Field<T> field, String key, @Nullable T value) {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    fields.set(field.name(), JsonValues.toJson(field, Value.of(field, value)));
    return edit(EditInput.Kind.SET, field.table(), key, fields);
  }

  /** Creates a row from its fields by name. */
  public Reply.Done insert(Table table, String key, Map<String, ?> fields) {
    return edit(EditInput.Kind.INSERT, table, key, Json.MAPPER.valueToTree(fields));
  }

  /** Writes fields by name, and first creates the row if it does not exist. */
  public Reply.Done upsert(Table table, String key, Map<String, ?> fields) {
    return edit(EditInput.Kind.UPSERT, table, key, Json.MAPPER.valueToTree(fields));
  }

  /** Saves a whole row, which this actor has just read. */
  public Reply.Done save(Table table, String key, Map<String, ?> fields) {
    return edit(EditInput.Kind.SAVE, table, key, Json.MAPPER.valueToTree(fields));
  }

  public Reply.Done delete(Table table, String key) {
    return edit(EditInput.Kind.DELETE, table, key, null);
  }

  private Reply.Done edit(
      EditInput.Kind kind, Table table, String key, @Nullable ObjectNode fields) {
    var edit = new EditInput(kind, table.name(), key, fields, null);
    return test.send(
        table.service(), key, new Command.Edit(caller, "", edit, cited()), Reply.Done.class);
  }

  private List<Receipt> cited() {
    var cited = List.copyOf(receipts);
    receipts.clear();
    return cited;
  }
}
