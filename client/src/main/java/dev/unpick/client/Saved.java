package dev.unpick.client;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged action.
 *
 * @param answer JSON, or empty if the handler gave none
 * @param receipt covers the answer, if there is one
 */
public record Saved(ActionId action, String answer, @Nullable String receipt) {
  public <T> T answer(Class<T> type) {
    return Json.read(answer, type);
  }
}
