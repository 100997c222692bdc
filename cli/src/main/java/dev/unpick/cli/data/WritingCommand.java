package dev.unpick.cli.data;

import static dev.unpick.client.UnpickClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.Saved;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that makes one action. */
abstract class WritingCommand extends ConnectedCommand {
  @Option(
      names = "--cite",
      paramLabel = "RECEIPT",
      description = "A read that this write is based on. May be repeated.")
  private List<String> receipts = new ArrayList<>();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeating the command with this key changes nothing.")
  private String idempotencyKey = UUID.randomUUID().toString();

  record Written(ActionId action, @Nullable JsonNode answer, @Nullable String receipt) {}

  abstract Request.Write request(Connection connection) throws IOException;

  @Override
  protected final Written run(Terminal terminal, Connection connection) throws IOException {
    Saved saved = send(connection, request(connection).keyed(idempotencyKey).citing(receipts));
    terminal.say("Saved as action " + saved.action());
    if (saved.answer().isEmpty()) {
      return new Written(saved.action(), null, saved.receipt());
    }
    terminal.say(saved.answer());
    return new Written(saved.action(), saved.answer(JsonNode.class), saved.receipt());
  }

  private Saved send(Connection connection, Request.Write request) {
    try {
      return await(connection.client().write(connection.token(), request));
    } catch (RefusedException refused) {
      if (refused.problem() != Problem.UNAVAILABLE) {
        throw refused;
      }
      throw new CommandFailure(
          "%s\nIt may have been saved. To find out, repeat it with --idempotency-key %s"
              .formatted(refused.getMessage(), idempotencyKey),
          refused);
    }
  }
}
