package dev.unpick.cli.data;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.Schema;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code unpick schema}. */
@Command(name = "schema", description = "List the services' tables and handlers.")
public final class SchemaCommand extends ConnectedCommand {
  @Override
  protected Schema run(Terminal terminal, Connection connection) {
    Schema schema = await(connection.client().schema());
    for (Schema.Service service : schema.services()) {
      var lines = new ArrayList<String>();
      for (Schema.Table table : service.tables()) {
        lines.add(
            "table %s.%s%s: %s"
                .formatted(
                    service.name(),
                    table.name(),
                    table.handlersOnly() ? " (handlers only)" : "",
                    table.fields().stream()
                        .map(field -> field.name() + " (" + field.type() + ")")
                        .collect(Collectors.joining(", "))));
      }
      for (Schema.Handler handler : service.handlers()) {
        lines.add(
            "handler %s.%s(%s)%s %s"
                .formatted(
                    service.name(),
                    handler.name(),
                    handler
                        .input()
                        .path("properties")
                        .propertyStream()
                        .map(Map.Entry::getKey)
                        .collect(Collectors.joining(", ")),
                    handler.readOnly() ? " (read-only)" : "",
                    handler.description()));
      }
      terminal.say(
          ChangeText.block(
              service.name() + ", in " + Words.count(service.partitions(), "partition"), lines));
    }
    return schema;
  }
}
