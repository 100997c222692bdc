package dev.unpick.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Receipt;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one read of a session showed of a row, and what the session's own saves made of that. */
final class RowCopy {
  private final Request.Get read;
  private final Set<ActionId> applied = new HashSet<>();

  /** More than one after a save whose outcome is unknown. */
  private List<ObjectNode> possible;

  private final String receipt;
  private boolean edited;
  private boolean deleted;

  /** By field, what a later read has shown, if that is not what it has. */
  private final Map<String, JsonNode> reread = new TreeMap<>();

  /** The keys of the saves whose outcome was unknown, and of the last save. */
  private final Set<String> doubted = new HashSet<>();

  private @Nullable String lastSaved;

  RowCopy(Request.Get read, ObjectNode fields, String receipt) {
    this.read = read;
    this.receipt = receipt;
    possible = List.of(fields.deepCopy());
  }

  boolean isOf(String service, Request.Edit edit) {
    return read.service().equals(service)
        && read.table().equals(edit.table())
        && read.key().equals(edit.key());
  }

  boolean covers(Request.Edit save) {
    return read.fields().isEmpty()
        || fieldsOf(save).propertyStream().allMatch(each -> read.fields().contains(each.getKey()));
  }

  /** The names that it has read, or none for all. */
  List<String> selection() {
    return read.fields();
  }

  List<String> left() {
    return edited ? possible.stream().map(Json::write).toList() : List.of();
  }

  List<ObjectNode> possible() {
    return possible;
  }

  List<String> reread() {
    return List.copyOf(reread.keySet());
  }

  /** A field that a save in doubt may yet change is written whatever was read. */
  void readAgain(RowCopy later) {
    if (later.read.service().equals(read.service())
        && later.read.table().equals(read.table())
        && later.read.key().equals(read.key())) {
      for (String name : later.read.fields()) {
        List<JsonNode> own = possible.stream().map(row -> row.path(name)).distinct().toList();
        JsonNode seen = later.possible.getFirst().path(name);
        if (own.size() == 1 && (!own.contains(seen) || reread.containsKey(name))) {
          reread.put(name, seen);
        }
      }
    }
  }

  void deleted() {
    deleted = true;
  }

  /**
   * The caller's copy is now the row that it has read, or the one that it has inserted since.
   *
   * @param action null if the outcome is unknown. On a row that was still there, it was rejected
   */
  void inserted(Request.Edit insert, @Nullable ActionId action) {
    if (action == null
        ? !deleted
        : !applied.add(action)
            || action.position().clock()
                <= Receipt.fromBytes(Base64.getUrlDecoder().decode(receipt)).clock()) {
      return;
    }
    ObjectNode row = fieldsOf(insert);
    if (!read.fields().isEmpty()) {
      row.retain(read.fields());
    }
    possible = Stream.concat(possible.stream(), Stream.of(row)).distinct().toList();
    edited |= possible.size() > 1;
    reread.clear();
  }

  /** Takes in a save that may have come before this read, or after it, or not at all. */
  void overlap(OpenSave save) {
    Stream<ObjectNode> saved = possible.stream().map(save::onto);
    if (!read.fields().isEmpty()) {
      saved = saved.map(row -> row.retain(read.fields()));
    }
    possible = Stream.concat(possible.stream(), saved).distinct().toList();
    edited |= possible.size() > 1;
  }

  /**
   * Takes in a save.
   *
   * @param base the copy that it was compared with, whose selection it replaces
   * @param action null if it may or may not have been saved
   */
  void apply(Request.Edit edit, String key, RowCopy base, @Nullable ActionId action) {
    if (action != null && !applied.add(action)) {
      return; // It was repeated under its key.
    }
    edited = true;
    List<String> replaced = base.selection();
    ObjectNode now = after(possible.getLast(), edit, replaced);
    for (String name : reread()) {
      // A field that it left alone may have been read while it was under way.
      boolean covered =
          base.equals(this)
              ? !now.path(name).equals(possible.getLast().path(name))
              : replaced.isEmpty() || replaced.contains(name);
      if (covered && (action != null || !now.path(name).equals(reread.get(name)))) {
        reread.remove(name);
      }
    }
    // The answer to a repeat may be about a save from before the last.
    boolean overtaken = doubted.contains(key) && !key.equals(lastSaved);
    lastSaved = overtaken ? lastSaved : key;
    if (action == null) {
      doubted.add(key);
    } else {
      doubted.remove(key);
    }
    Stream<ObjectNode> rows =
        action != null && !overtaken
            ? possible.stream().map(row -> after(row, edit, replaced))
            : Stream.concat(possible.stream(), Stream.of(now));
    possible = rows.distinct().toList();
  }

  static ObjectNode after(ObjectNode before, Request.Edit edit, List<String> replaced) {
    ObjectNode row = before.deepCopy();
    if (replaced.isEmpty()) {
      row.removeAll();
    } else {
      row.remove(replaced);
    }
    return row.setAll(fieldsOf(edit));
  }

  private static ObjectNode fieldsOf(Request.Edit edit) {
    return Json.read(edit.fields().isEmpty() ? "{}" : edit.fields(), ObjectNode.class);
  }
}
