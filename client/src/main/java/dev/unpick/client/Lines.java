package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.Op;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.json.JsonScanner;
import dev.unpick.model.json.JsonText;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes a batch's requests and reads its results. */
final class Lines {
  private static final int USUAL_CHARS = 512;

  private Lines() {}

  /** The outcome is a {@link Saved}, a {@link Found} or a refusal. */
  record Result(long index, Object outcome, boolean forwarded) {}

  static byte[] encode(String token, Request request) {
    var out = new StringBuilder(USUAL_CHARS);
    JsonText.quote(out.append("{\"token\":"), token);
    text(out, "service", request.service());
    switch (request) {
      case Request.Get get -> {
        row(out, Op.GET, get.table(), get.key());
        texts(out, "select", get.fields());
      }
      case Request.Write write -> {
        text(out, "idempotencyKey", write.idempotencyKey());
        change(out, write.change());
        texts(out, "receipts", write.receipts());
      }
    }
    return Json.escapeSurrogates(out.append("}\n").toString()).getBytes(StandardCharsets.UTF_8);
  }

  private static void change(StringBuilder out, Request.Change change) {
    switch (change) {
      case Request.Invoke invoke -> {
        text(out, "op", Op.INVOKE.toString());
        text(out, "handler", invoke.handler());
        member(out, "input").append(Batches.embeddable(invoke.input()));
      }
      case Request.Edit edit -> {
        row(out, edit.op(), edit.table(), edit.key());
        if (!edit.fields().isEmpty()) {
          member(out, "fields").append(Batches.embeddable(edit.fields()));
        }
        texts(out, "clear", edit.clear());
        if (!edit.left().isEmpty()) {
          member(out, "left").append(Batches.embeddable("[" + String.join(",", edit.left()) + "]"));
        }
        texts(out, "reread", edit.reread());
      }
      case Request.Cite cite -> {
        text(out, "op", Op.CITE.toString());
        text(out, "key", cite.key());
      }
    }
  }

  private static void row(StringBuilder out, Op op, String table, String key) {
    text(out, "op", op.toString());
    text(out, "table", table);
    text(out, "key", key);
  }

  private static StringBuilder member(StringBuilder out, String name) {
    return out.append(",\"").append(name).append("\":");
  }

  private static void text(StringBuilder out, String name, String value) {
    JsonText.quote(member(out, name), value);
  }

  private static void texts(StringBuilder out, String name, List<String> values) {
    if (!values.isEmpty()) {
      int start = member(out, name).append('[').length();
      for (String value : values) {
        JsonText.quote(out.length() == start ? out : out.append(','), value);
      }
      out.append(']');
    }
  }

  /** Reads the result that comes next. */
  static Result decode(JsonScanner in) {
    long index = -1;
    ActionId action = null;
    String answer = "";
    String receipt = null;
    ObjectNode fields = null;
    ProblemDetails problem = null;
    boolean forwarded = false;
    for (in.beginObject(); in.hasMember(); ) {
      switch (in.name()) {
        case "index" -> index = in.whole();
        case "action" -> action = ActionId.parse(in.string());
        case "answer" -> answer = in.raw();
        case "receipt" -> receipt = in.string();
        case "fields" -> fields = in.takeNull() ? null : Json.read(in.raw(), ObjectNode.class);
        case "problem" -> problem = Json.readAnswer(in.raw(), ProblemDetails.class);
        case "forwarded" -> forwarded = in.flag();
        default -> in.skip();
      }
    }
    if (problem != null) {
      return new Result(index, problem.toRefusal(), forwarded);
    }
    if (action != null) {
      return new Result(index, new Saved(action, answer, receipt), forwarded);
    }
    if (receipt == null) {
      throw new IllegalArgumentException("A result has no action, receipt or problem");
    }
    return new Result(index, new Found(fields, receipt), forwarded);
  }
}
