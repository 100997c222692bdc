package dev.unpick.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.client.Request;
import dev.unpick.model.Json;
import dev.unpick.model.NumberStyle;
import dev.unpick.terminal.CommandFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick edit}. */
@Command(name = "edit", description = "Set fields of a row, or insert or delete it.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class EditCommand extends WritingCommand {
  @Parameters(index = "0", paramLabel = "SERVICE.TABLE", description = "The table.")
  private QualifiedName table;

  @Parameters(index = "1", paramLabel = "KEY", description = "The row.")
  private String key;

  @Parameters(
      index = "2..*",
      paramLabel = "FIELD=VALUE",
      description = "Text needs no JSON quotes.")
  private Map<String, String> values = new LinkedHashMap<>();

  @Option(names = "--null", paramLabel = "FIELD", description = "Set this field to null.")
  private List<String> nulls = new ArrayList<>();

  @Option(names = "--clear", paramLabel = "FIELD", description = "Make this field absent.")
  private List<String> clear = new ArrayList<>();

  @Option(names = "--insert", description = "Create the row, which must not exist.")
  private boolean insert;

  @Option(names = "--upsert", description = "Create the row if it does not exist.")
  private boolean upsert;

  @Option(names = "--delete", description = "Remove the row.")
  private boolean delete;

  @Override
  Request.Write request(Connection connection) {
    boolean namesFields = !values.isEmpty() || !nulls.isEmpty() || !clear.isEmpty();
    if (upsert && (insert || delete)) {
      throw new CommandFailure("--upsert cannot go with --insert or --delete");
    }
    if (delete) {
      if (insert || namesFields) {
        throw new CommandFailure("--delete takes no fields, and cannot go with --insert");
      }
      return Request.delete(table.service(), table.name(), key);
    }
    if (!insert && !upsert && !namesFields) {
      throw new CommandFailure("Give at least one FIELD=VALUE");
    }
    var types = new FieldTypes(connection.table(table));
    ObjectNode fields = Json.MAPPER.createObjectNode();
    values.forEach((name, text) -> fields.set(name, types.fromText(name, text, NumberStyle.POINT)));
    nulls.forEach(fields::putNull);
    if (upsert) {
      return Request.upsert(table.service(), table.name(), key, fields, clear);
    }
    return insert
        ? Request.insert(table.service(), table.name(), key, fields)
        : Request.set(table.service(), table.name(), key, fields, clear);
  }
}
