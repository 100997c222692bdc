package dev.unpick.cli.data;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.client.Found;
import dev.unpick.client.Request;
import dev.unpick.model.Json;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.Terminal;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code unpick get}. */
@Command(name = "get", description = "Read a row. Your later writes cite the read.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class GetCommand extends SessionCommand {
  @Parameters(index = "0", paramLabel = "SERVICE.TABLE", description = "The table.")
  private QualifiedName table;

  @Parameters(index = "1", paramLabel = "KEY", description = "The row.")
  private String key;

  @Parameters(index = "2..*", paramLabel = "FIELD", description = "Default: all of them.")
  private List<String> fields = new ArrayList<>();

  @Override
  Found run(Terminal terminal, Connection connection, ReadLog reads) {
    var request = new Request.Get(table.service(), table.name(), key, fields);
    Found found = await(connection.client().get(connection.token(), request));
    remember(terminal, reads, request, found.receipt());
    if (found.fields() == null) {
      terminal.say(table + " has no row " + key);
    } else {
      List<String> lines =
          found
              .fields()
              .propertyStream()
              .map(field -> field.getKey() + ": " + Json.write(field.getValue()))
              .toList();
      terminal.say(ChangeText.block(table + " " + key, lines));
    }
    return found;
  }
}
