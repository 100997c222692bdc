package dev.unpick.node.http;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Reads made-up requests and writes their results, so that this code is compiled in a node that no
 * client has used yet. Nothing reaches a group or a socket.
 */
public final class RequestWarmUp {
  private static final int REQUESTS = 300;
  private static final String LINE =
      """
      {"op":"set","service":"s","table":"t","key":"k","fields":{"a":"b","c":1},\
      "idempotencyKey":"i","receipts":["r"]}\
      """;

  private RequestWarmUp() {}

  public static void run(Credentials credentials) {
    var receipt = new Receipt(1, RowRef.answerOf(Position.START), 1, 0, Cells.EMPTY, 0, false);
    try {
      for (int number = 0; number < REQUESTS; number++) {
        var sender = Identity.of("warm-up-" + number, Role.AGENT, Duration.ofDays(1));
        credentials.tokens().verify(credentials.tokens().mint(sender), Instant.now());
        credentials.receipts().verify(credentials.receipts().sign(receipt));
        for (Reply reply :
            List.of(
                new Reply.Done(new ActionId(1, Position.START), "1", receipt),
                new Reply.Read(Envelope.parse(LINE).fields, receipt),
                Reply.refuse(Problem.UNAVAILABLE, ""))) {
          Results.write(
              new ByteArrayOutputStream(), new StringBuilder("{"), reply, credentials.receipts());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
