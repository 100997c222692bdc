package dev.unpick.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.Op;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.ActionId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/** Writes a batch's requests and reads its results. */
final class Lines {

  private Lines() {}

  /** The outcome is a {@link Saved}, a {@link Found} or a refusal. */
  record Result(int index, Object outcome) {}

  static byte[] encode(String token, Request request) throws IOException {
    var bytes = new ByteArrayOutputStream(0);
    try (JsonGenerator out = Batches.JSON.createGenerator(bytes)) {
      out.writeStartObject();
      out.writeStringField("token", token);
      out.writeStringField("service", request.service());
      switch (request) {
        case Request.Get get -> {
          row(out, Op.GET, get.table(), get.key());
          strings(out, "select", get.fields());
        }
        case Request.Write write -> {
          out.writeStringField("idempotencyKey", write.idempotencyKey());
          change(out, write.change());
          strings(out, "receipts", write.receipts());
        }
      }
      out.writeEndObject();
      out.writeRaw('\n');
    }
    return bytes.toByteArray();
  }

  private static void change(JsonGenerator out, Request.Change change) throws IOException {
    switch (change) {
      case Request.Invoke invoke -> {
        out.writeStringField("op", Op.INVOKE.toString());
        out.writeStringField("handler", invoke.handler());
        out.writeFieldName("input");
        out.writeRawValue(Batches.embeddable(invoke.input()));
      }
      case Request.Edit edit -> {
        row(out, edit.op(), edit.table(), edit.key());
        if (!edit.fields().isEmpty()) {
          out.writeFieldName("fields");
          out.writeRawValue(Batches.embeddable(edit.fields()));
        }
        strings(out, "clear", edit.clear());
      }
    }
  }

  private static void row(JsonGenerator out, Op op, String table, String key) throws IOException {
    out.writeStringField("op", op.toString());
    out.writeStringField("table", table);
    out.writeStringField("key", key);
  }

  private static void strings(JsonGenerator out, String name, List<String> values)
      throws IOException {
    if (!values.isEmpty()) {
      out.writeArrayFieldStart(name);
      for (String value : values) {
        out.writeString(value);
      }
      out.writeEndArray();
    }
  }

  /** Reads the result whose first token the parser is at. The parser reads {@code text} from 0. */
  static Result decode(JsonParser in, char[] text) throws IOException {
    int index = -1;
    ActionId action = null;
    String answer = "";
    String receipt = null;
    ObjectNode fields = null;
    ProblemDetails problem = null;
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      in.nextToken();
      switch (name) {
        case "index" -> index = in.getIntValue();
        case "action" -> action = ActionId.parse(in.getText());
        case "answer" -> answer = Batches.skipRaw(in, text, 0);
        case "receipt" -> receipt = in.getText();
        case "fields" -> fields = Batches.member(in, ObjectNode.class);
        case "problem" -> problem = Batches.member(in, ProblemDetails.class);
        default -> in.skipChildren();
      }
    }
    if (problem != null) {
      return new Result(index, problem.toRefusal());
    }
    if (action != null) {
      return new Result(index, new Saved(action, answer, receipt));
    }
    if (receipt == null) {
      throw new IOException("A result has no action, receipt or problem");
    }
    return new Result(index, new Found(fields, receipt));
  }
}
