package dev.unpick.cli.data;

import static dev.unpick.client.UnpickClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.Saved;
import dev.unpick.model.ActionId;
import dev.unpick.model.Limits;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that makes one action. */
abstract class WritingCommand extends SessionCommand {
  @Option(
      names = "--cite",
      paramLabel = "RECEIPT",
      description = "A read made elsewhere that this write is based on. May be repeated.")
  private List<String> receipts = new ArrayList<>();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeating the command with this key changes nothing.")
  private String idempotencyKey = DatedKeys.of(Instant.now(), UUID.randomUUID().toString());

  record Written(ActionId action, @Nullable JsonNode answer, @Nullable String receipt) {}

  abstract Request.Write request(Connection connection) throws IOException;

  @Override
  final Written run(Terminal terminal, Connection connection, ReadLog reads) throws IOException {
    Request.Write request = request(connection).keyed(idempotencyKey);
    if (receipts.isEmpty() && !forgetsReads()) {
      try {
        reads.requireWritable();
      } catch (IOException e) {
        throw new CommandFailure(
            "Nothing was saved, since your reads cannot be noted (%s). Set XDG_STATE_HOME to a folder that you can write to, or give --cite or --forget-reads."
                .formatted(e),
            e);
      }
    }
    Saved saved = send(terminal, connection, request, reads);
    if (saved.receipt() != null) {
      remember(terminal, reads, request.subject(), saved.receipt());
    } else { // So it was no query, and its reads were found sound.
      try {
        reads.accepted(request.content());
      } catch (IOException e) {
        terminal.warn("Your reads cannot be noted as sound: " + e);
      }
    }
    terminal.say("Saved as action " + saved.action());
    if (saved.answer().isEmpty()) {
      return new Written(saved.action(), null, saved.receipt());
    }
    terminal.say(saved.answer());
    return new Written(saved.action(), saved.answer(JsonNode.class), saved.receipt());
  }

  private Saved cite(
      Connection connection, Request.Write request, ReadLog reads, List<String> stale)
      throws IOException {
    List<String> recalled;
    try {
      recalled =
          reads.recall(
              request.content(),
              Limits.RECEIPTS - receipts.size(),
              some -> bundle(connection, request.service(), some, stale));
    } catch (RefusedException obstacle) {
      if (obstacle.problem() != Problem.STALE_RECEIPT) {
        throw obstacle;
      }
      // Stale reads stop neither a query nor the repeat of a write that was saved.
      try {
        return write(connection, request.citing(List.of(Receipt.UNVERIFIABLE)), stale);
      } catch (RefusedException refused) {
        throw refused.problem() == Problem.STALE_RECEIPT ? obstacle : refused;
      }
    }
    return write(
        connection,
        request.citing(Stream.concat(recalled.stream(), receipts.stream()).distinct().toList()),
        stale);
  }

  private static String bundle(
      Connection connection, String service, List<String> receipts, List<String> stale) {
    var cite = new Request.Write(service, new Request.Cite("reads"), "", receipts);
    return Objects.requireNonNull(write(connection, cite, stale).receipt());
  }

  /** Adds to {@code stale} what a refusal names. The user sees none that a query outlives. */
  private static Saved write(Connection connection, Request.Write write, List<String> stale) {
    try {
      return await(connection.client().write(connection.token(), write));
    } catch (RefusedException refused) {
      if (refused.problem() == Problem.STALE_RECEIPT) {
        List<String> sent = write.receipts();
        List<Reply.Stale> named = refused.refusal().stale();
        stale.addAll(
            named == null ? sent : named.stream().map(it -> sent.get(it.index())).toList());
      }
      throw refused;
    }
  }

  private Saved send(Terminal terminal, Connection connection, Request.Write request, ReadLog reads)
      throws IOException {
    var stale = new ArrayList<String>();
    try {
      return cite(connection, request, reads, stale);
    } catch (RefusedException refused) {
      if (refused.problem() == Problem.STALE_RECEIPT) {
        reads.refused(stale);
        reads.cannotRepeat(request.content());
        throw new CommandFailure(
            "%s (stale-receipt)\nNothing was saved. Repeat each read that this write is based on, and reconsider it. To drop all your earlier reads, give that command --forget-reads."
                .formatted(refused.getMessage()),
            refused);
      }
      String receipt = refused.refusal().receipt();
      if (receipt != null) {
        remember(terminal, reads, request.subject(), receipt);
      }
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
