package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Op;
import dev.unpick.model.Json;
import dev.unpick.sdk.Endpoint;
import java.util.List;

/** Something to ask of one service. */
public sealed interface Request {
  String service();

  /** A linearizable read of the named fields, or of all if none is named. */
  record Get(String service, String table, String key, List<String> fields) implements Request {
    /** It equals that of each read of the same row. */
    public Object row() {
      return List.of(service, table, key);
    }
  }

  /**
   * An action.
   *
   * @param idempotencyKey empty to have one made up each time that it is sent
   * @param receipts what its author read before deciding on it
   */
  record Write(String service, Change change, String idempotencyKey, List<String> receipts)
      implements Request {
    /** It equals that of each write which asks for the same. */
    public Object content() {
      return List.of(service, change);
    }

    /** What its answer or its rejection tells of. */
    public Object subject() {
      return change instanceof Edit edit ? get(service, edit.table(), edit.key()).row() : content();
    }

    public Write keyed(String key) {
      return new Write(service, change, key, receipts);
    }

    public Write citing(List<String> others) {
      return new Write(service, change, idempotencyKey, List.copyOf(others));
    }
  }

  /** What a write does. */
  sealed interface Change {}

  /** The input is a JSON object. */
  record Invoke(String handler, String input) implements Change {}

  /**
   * The fields are a JSON object, and {@code clear} names the fields to make absent.
   *
   * @param left for a save: the row, in JSON, as its author's own edits may have left it since the
   *     read. A {@link Session} fills it in
   * @param reread for a save: the fields that were read again after those edits
   */
  record Edit(
      Op op,
      String table,
      String key,
      String fields,
      List<String> clear,
      List<String> left,
      List<String> reread)
      implements Change {
    public Edit(Op op, String table, String key, String fields, List<String> clear) {
      this(op, table, key, fields, clear, List.of(), List.of());
    }
  }

  /** Changes nothing. Its receipt stands for those that it cites. The key picks a partition. */
  record Cite(String key) implements Change {}

  static Get get(String service, String table, String key, String... fields) {
    return new Get(service, table, key, List.of(fields));
  }

  static <I extends Record> Write invoke(Endpoint<I> endpoint, I input) {
    return invoke(endpoint.service(), endpoint.name(), Json.write(input));
  }

  static Write invoke(String service, String handler, String inputJson) {
    return new Write(service, new Invoke(handler, inputJson), "", List.of());
  }

  /** Writes the named fields of a row that exists. */
  static Write set(String service, String table, String key, ObjectNode fields) {
    return set(service, table, key, fields, List.of());
  }

  static Write set(
      String service, String table, String key, ObjectNode fields, List<String> clear) {
    return edit(service, new Edit(Op.SET, table, key, Json.write(fields), List.copyOf(clear)));
  }

  static Write insert(String service, String table, String key, ObjectNode fields) {
    return edit(service, new Edit(Op.INSERT, table, key, Json.write(fields), List.of()));
  }

  /** Like {@link #set}, but first creates the row if it does not exist. */
  static Write upsert(String service, String table, String key, ObjectNode fields) {
    return upsert(service, table, key, fields, List.of());
  }

  static Write upsert(
      String service, String table, String key, ObjectNode fields, List<String> clear) {
    return edit(service, new Edit(Op.UPSERT, table, key, Json.write(fields), List.copyOf(clear)));
  }

  /** Writes what differs from the whole row as it was read. It must cite that read's receipt. */
  static Write save(String service, String table, String key, ObjectNode row) {
    return edit(service, new Edit(Op.SAVE, table, key, Json.write(row), List.of()));
  }

  static Write delete(String service, String table, String key) {
    return edit(service, new Edit(Op.DELETE, table, key, "", List.of()));
  }

  private static Write edit(String service, Edit edit) {
    return new Write(service, edit, "", List.of());
  }
}
