package dev.unpick.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.client.Request;
import dev.unpick.model.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code unpick call}. */
@Command(name = "call", description = "Run a handler.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class CallCommand extends WritingCommand {
  @Parameters(index = "0", paramLabel = "SERVICE.HANDLER", description = "The handler.")
  private QualifiedName handler;

  @Parameters(index = "1", paramLabel = "JSON", description = "Its input, or - for standard input.")
  private String input;

  @Override
  Request.Write request(Connection connection) throws IOException {
    JsonNode json =
        input.equals("-") ? Json.MAPPER.readTree(System.in) : Json.MAPPER.readTree(input);
    return Request.invoke(handler.service(), handler.name(), Json.write(json));
  }
}
