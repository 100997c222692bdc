package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * A save whose outcome its session does not know yet.
 *
 * @param key its idempotency key
 * @param copies those of its row when it was first sent. A later read may show it, or may not
 * @param base the one among them that it is compared with
 * @param before what that may have held then
 */
record OpenSave(
    String service,
    Request.Edit edit,
    String key,
    List<RowCopy> copies,
    RowCopy base,
    List<ObjectNode> before) {

  boolean isRepeatedBy(String otherService, Request.Edit other, String otherKey) {
    return service.equals(otherService) && edit.equals(other) && key.equals(otherKey);
  }

  /** A row with only the fields that this changes. */
  ObjectNode onto(ObjectNode row) {
    ObjectNode changed = row.deepCopy();
    for (ObjectNode was : before) {
      ObjectNode now = RowCopy.after(was, edit, base.selection());
      was.propertyStream()
          .filter(it -> !now.has(it.getKey()))
          .forEach(it -> changed.remove(it.getKey()));
      now.propertyStream()
          .filter(it -> !it.getValue().equals(was.get(it.getKey())))
          .forEach(it -> changed.set(it.getKey(), it.getValue()));
    }
    return changed;
  }
}
