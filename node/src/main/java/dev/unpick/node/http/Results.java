package dev.unpick.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Json;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Receipts;
import java.io.IOException;
import java.io.OutputStream;

/** Writes a partition's replies for clients, with their receipts signed. */
final class Results {
  private Results() {}

  static JsonGenerator open(OutputStream bytes) throws IOException {
    return Json.MAPPER.createGenerator(bytes).setRootValueSeparator(null);
  }

  /** Writes the members of a result, into an object that is open. */
  static void write(JsonGenerator out, Reply reply, Receipts receipts) throws IOException {
    switch (reply) {
      case Reply.Done done -> {
        out.writeStringField("action", done.action().toString());
        if (!done.answer().isEmpty()) {
          out.writeFieldName("answer");
          out.writeRawValue(Batches.embeddable(done.answer()));
        }
        if (done.receipt() != null) {
          out.writeStringField("receipt", receipts.sign(done.receipt()));
        }
      }
      case Reply.Read read -> {
        out.writeObjectField("fields", read.fields());
        out.writeStringField("receipt", receipts.sign(read.receipt()));
      }
      case Reply.Refused refusal -> out.writeObjectField("problem", ProblemDetails.of(refusal));
      default -> throw new IllegalStateException("A read or write was answered with " + reply);
    }
  }
}
