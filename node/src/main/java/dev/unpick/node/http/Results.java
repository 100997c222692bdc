package dev.unpick.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Json;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Receipts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Writes a partition's replies for clients, with their receipts signed. */
final class Results {
  private Results() {}

  /**
   * Writes a result's object.
   *
   * @param text has its opening brace and any first members, each with its comma. It is emptied
   */
  static void write(ByteArrayOutputStream bytes, StringBuilder text, Reply reply, Receipts receipts)
      throws IOException {
    Receipt receipt = null;
    switch (reply) {
      case Reply.Done done -> {
        text.append("\"action\":\"").append(done.action()).append('"');
        if (!done.answer().isEmpty()) {
          moveTo(bytes, text.append(",\"answer\":"));
          bytes.writeBytes(Batches.embeddable(done.answer()).getBytes(UTF_8));
        }
        receipt = done.receipt();
      }
      case Reply.Read read -> {
        moveTo(bytes, text.append("\"fields\":"));
        Json.MAPPER.writeValue(bytes, read.fields());
        receipt = read.receipt();
      }
      case Reply.Refused refusal -> {
        moveTo(bytes, text.append("\"problem\":"));
        Json.MAPPER.writeValue(bytes, ProblemDetails.of(refusal));
      }
      default -> throw new IllegalStateException("A read or write was answered with " + reply);
    }
    if (receipt != null) {
      moveTo(bytes, text.append(",\"receipt\":\""));
      bytes.writeBytes(receipts.sign(receipt).getBytes(UTF_8));
      text.append('"');
    }
    moveTo(bytes, text.append('}'));
  }

  private static void moveTo(ByteArrayOutputStream bytes, StringBuilder text) {
    bytes.writeBytes(text.toString().getBytes(UTF_8));
    text.setLength(0);
  }
}
