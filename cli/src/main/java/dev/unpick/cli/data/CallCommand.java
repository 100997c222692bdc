package dev.unpick.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.client.Request;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code unpick call}. */
@Command(name = "call", description = "Run a handler.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class CallCommand extends WritingCommand {
  /** Room for the indentation and escapes of any input that is within the limit. */
  private static final int MOST_BYTES = 16 * Limits.INPUT_CHARS;

  @Parameters(index = "0", paramLabel = "SERVICE.HANDLER", description = "The handler.")
  private QualifiedName handler;

  @Parameters(index = "1", paramLabel = "JSON", description = "Its input, or - for standard input.")
  private String input;

  @Override
  Request.Write request(Connection connection) throws IOException {
    JsonNode json =
        input.equals("-") ? Json.MAPPER.readTree(standardInput()) : Json.MAPPER.readTree(input);
    return Request.invoke(handler.service(), handler.name(), Json.write(json));
  }

  private static byte[] standardInput() throws IOException {
    byte[] bytes = System.in.readNBytes(MOST_BYTES + 1);
    if (bytes.length > MOST_BYTES) {
      throw new CommandFailure(
          "An input has at most " + Words.count(Limits.INPUT_CHARS, "character"));
    }
    return bytes;
  }
}
