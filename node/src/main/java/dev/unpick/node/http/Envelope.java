package dev.unpick.node.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Op;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.json.JsonScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request as it was sent, alone or as a line of a batch. Null is a member that was left out.
 */
final class Envelope {
  @Nullable String token;
  @Nullable Op op;
  @Nullable String service;
  @Nullable String idempotencyKey;
  @Nullable List<String> receipts;
  @Nullable String handler;
  @Nullable String input;
  @Nullable String table;
  @Nullable String key;
  @Nullable ObjectNode fields;
  @Nullable List<String> clear;
  @Nullable List<String> select;
  @Nullable List<ObjectNode> left;
  @Nullable List<String> reread;

  private Envelope() {}

  /** Whether a line has only JSON's white space. */
  static boolean isBlank(String line) {
    return new JsonScanner(line).isAtEnd();
  }

  /** A handler's input is kept as it was written, and makes no tree. */
  static Envelope parse(String text) throws IOException {
    var in = new JsonScanner(text);
    if (in.peek() != '{') {
      throw new IllegalArgumentException("A request must be a JSON object");
    }
    var envelope = new Envelope();
    try {
      var names = new HashSet<String>();
      for (in.beginObject(); in.hasMember(); ) {
        String name = in.name();
        JsonScanner.require(names.add(name));
        if (!in.takeNull()) {
          envelope.read(name, in);
        }
      }
    } catch (JsonScanner.Unexpected e) {
      throw Json.explain(text, e);
    }
    if (!in.isAtEnd()) {
      throw new IllegalArgumentException("There is more after the request's object");
    }
    return envelope;
  }

  private void read(String name, JsonScanner in) {
    switch (name) {
      case "token" -> token = string(name, in);
      case "op" -> op = Op.parse(string(name, in));
      case "service" -> service = string(name, in);
      case "idempotencyKey" -> idempotencyKey = string(name, in);
      case "receipts" -> receipts = strings(name, in);
      case "handler" -> handler = string(name, in);
      case "input" -> input = object(name, in);
      case "table" -> table = string(name, in);
      case "key" -> key = string(name, in);
      case "fields" -> fields = Json.read(object(name, in), ObjectNode.class);
      case "clear" -> clear = strings(name, in);
      case "left" -> left = rows(name, in);
      case "reread" -> reread = strings(name, in);
      case "select" -> select = strings(name, in);
      default ->
          throw new IllegalArgumentException("A request has no member \"%.60s\"".formatted(name));
    }
  }

  /** Refuses members that its op would ignore: whoever sent them meant something else. */
  Op checkedOp() {
    Op what = required("op", op);
    boolean invokes = what == Op.INVOKE;
    allow("handler", handler, invokes);
    allow("input", input, invokes);
    allow("table", table, !invokes && what != Op.CITE);
    allow("key", key, !invokes);
    allow(
        "fields",
        fields,
        what == Op.SET || what == Op.INSERT || what == Op.SAVE || what == Op.UPSERT);
    allow("clear", clear, what == Op.SET || what == Op.UPSERT);
    allow("left", left, what == Op.SAVE);
    allow("reread", reread, what == Op.SAVE);
    allow("select", select, what == Op.GET);
    allow("receipts", receipts, what != Op.GET);
    return what;
  }

  private void allow(String name, @Nullable Object value, boolean allowed) {
    if (value != null && !allowed) {
      throw new IllegalArgumentException(op + " takes no " + name);
    }
  }

  static <T> T required(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    return value;
  }

  private static String object(String name, JsonScanner in) {
    expect(in, '{', name, " must be an object");
    return in.raw();
  }

  private static String string(String name, JsonScanner in) {
    expect(in, '"', name, " must be a string");
    return in.string();
  }

  private static List<String> strings(String name, JsonScanner in) {
    expect(in, '[', name, " must be an array of strings");
    var values = new ArrayList<String>(2);
    for (in.beginArray(); in.hasElement(); ) {
      values.add(string("each of " + name, in));
      Admission.checkLength(name, values.size(), Limits.RECEIPTS);
    }
    return values;
  }

  private static List<ObjectNode> rows(String name, JsonScanner in) {
    expect(in, '[', name, " must be an array of objects");
    var rows = new ArrayList<ObjectNode>(1);
    for (in.beginArray(); in.hasElement(); ) {
      rows.add(Json.read(object("each of " + name, in), ObjectNode.class));
      Admission.checkLength(name, rows.size(), Limits.RECEIPTS);
    }
    return rows;
  }

  private static void expect(JsonScanner in, char first, String name, String rule) {
    if (in.peek() != first) {
      in.skip(); // It may not be a value at all.
      throw new IllegalArgumentException(name + rule);
    }
  }
}
