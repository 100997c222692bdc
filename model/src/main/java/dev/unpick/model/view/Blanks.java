package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import java.util.function.Predicate;

/** Takes an application's data out of the JSON form of a view. */
public final class Blanks {
  public static final String ERASED = "(erased)";

  /** The JSON in place of an erased value. */
  public static final String VALUE = "{\"erased\":true}";

  /** How the name ends of the pretend table whose rows are actions' answers. */
  public static final String ANSWERS = ".$answer";

  /** The members of the views that can have an application's data. */
  private static final Set<String> TEXTS =
      Set.of("key", "reference", "answer", "detail", "note", "because");

  private static final Set<String> SENTENCES = Set.of("answer", "detail", "note", "because");

  private static final Set<String> VALUES =
      Set.of("input", "before", "after", "fields", "payload", "sent", "right");

  private Blanks() {}

  /** Blanks an item's own sentences that name a key. */
  public static void blankSentencesWith(String key, ObjectNode item) {
    for (var member : item.properties()) {
      if (SENTENCES.contains(member.getKey()) && member.getValue().asText().contains(key)) {
        member.setValue(item.textNode(ERASED));
      }
    }
  }

  /** Blanks all of an item, but for the rows in it whose keys fail a test. */
  public static void blank(JsonNode node, Predicate<String> keys) {
    if (!(node instanceof ObjectNode item)) {
      node.forEach(each -> blank(each, keys));
      return;
    }
    if (item.path("table").isTextual() && !keys.test(item.path("key").asText())) {
      return;
    }
    for (var member : item.properties()) {
      String name = member.getKey();
      JsonNode value = member.getValue();
      if (name.equals("key") && item.path("table").asText().endsWith(ANSWERS)) {
        continue; // It is an action's id.
      }
      if (name.equals("note") && value.asText().startsWith("Waits for ")) {
        continue; // The outbox's own words, with nothing but ids.
      }
      if (TEXTS.contains(name) && value.isTextual() && !value.textValue().isEmpty()) {
        member.setValue(item.textNode(ERASED));
      } else if (VALUES.contains(name) && !value.isNull() && holdsData(item, name)) {
        member.setValue(item.objectNode().put("erased", true));
      } else if (!name.equals("clue")) { // That only leads a search on, and is not shown.
        blank(value, keys);
      }
    }
  }

  /** A cost's sums stay, and a diff's input is a list of members. */
  private static boolean holdsData(ObjectNode item, String name) {
    return !item.has("currency") && !(name.equals("input") && item.has("cells"));
  }
}
