package dev.unpick.core.live;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Command;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import org.jspecify.annotations.Nullable;

/** Tells the repeat of a request from another request under the same idempotency key. */
final class Repeats {
  private Repeats() {}

  /**
   * The record has the say. Its hash of the request is short, and counts only for what is not
   * recorded: the fields that a save left as they were, or an input that was dropped.
   *
   * @param task null if the request could not run now
   */
  static boolean isRepeat(Action first, Intake.Arrival arrival, Runner.@Nullable Task task) {
    String recorded = first.run().input();
    if (!first.handler().equals(arrival.handler())) {
      return false;
    }
    if (isSame(recorded, arrival.input()) || (task != null && isSame(recorded, task.input()))) {
      return true;
    }
    return ((Origin.Request) first.origin()).fingerprint() == arrival.origin().fingerprint()
        && (recorded.isEmpty()
            || (arrival.write() instanceof Command.Edit edit
                && edit.edit().kind() == EditInput.Kind.SAVE
                && isPartOf(recorded, arrival.input())));
  }

  /**
   * A model that retries writes its input afresh. If that were refused, it would take a new key.
   */
  private static boolean isSame(String recorded, String input) {
    return recorded.equals(input)
        || (!recorded.isEmpty() && Json.canonical(recorded).equals(Json.canonical(input)));
  }

  private static boolean isPartOf(String narrowed, String save) {
    JsonNode set = Json.read(narrowed, JsonNode.class);
    JsonNode whole = Json.read(save, JsonNode.class);
    return set.path("table").equals(whole.path("table"))
        && set.path("key").equals(whole.path("key"))
        && set.path("fields")
            .propertyStream()
            .allMatch(
                field -> isEqual(field.getValue(), whole.path("fields").path(field.getKey())));
  }

  /** Bytes are recorded with their padding. */
  private static boolean isEqual(JsonNode recorded, JsonNode given) {
    return (recorded.isNumber() && given.isNumber())
        ? recorded.decimalValue().compareTo(given.decimalValue()) == 0
        : recorded.asText().replace("=", "").equals(given.asText().replace("=", ""));
  }
}
