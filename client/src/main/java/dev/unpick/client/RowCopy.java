package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one read of a session showed of a row, and what the session's own saves made of that. */
final class RowCopy {
  private final Request.Get read;
  private final Set<ActionId> applied = new HashSet<>();

  /** More than one after a save whose outcome is unknown. */
  private List<ObjectNode> possible;

  private boolean edited;

  /** The fields of the saves whose outcome was unknown, and of the last save. */
  private final Set<String> doubted = new HashSet<>();

  private @Nullable String lastSaved;

  RowCopy(Request.Get read, ObjectNode fields) {
    this.read = read;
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
   * @param replaced the selection that it replaces
   * @param action null if it may or may not have been saved
   */
  void apply(Request.Edit edit, List<String> replaced, @Nullable ActionId action) {
    if (action != null && !applied.add(action)) {
      return; // It was repeated under its key.
    }
    edited = true;
    // The answer to a repeat may be about a save from before the last.
    boolean overtaken = doubted.contains(edit.fields()) && !edit.fields().equals(lastSaved);
    lastSaved = overtaken ? lastSaved : edit.fields();
    if (action == null) {
      doubted.add(edit.fields());
    } else {
      doubted.remove(edit.fields());
    }
    Stream<ObjectNode> rows =
        action != null && !overtaken
            ? possible.stream().map(row -> after(row, edit, replaced))
            : Stream.concat(
                possible.stream(), Stream.of(after(possible.getLast(), edit, replaced)));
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
