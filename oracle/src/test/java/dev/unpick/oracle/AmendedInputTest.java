package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Changes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The oracle has its own rule for the item that an amendment goes to. */
final class AmendedInputTest {
  private static final String SEEN = json("{'lines':[{'sku':1,'count':1},{'sku':2,'count':1}]}");

  private final Random random = new Random(1);

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  private static JsonNode tree(String text) {
    return Json.treeOrText(json(text));
  }

  /** The second of two amendments of the first line. The other has been taken back. */
  private static String secondAmendment() {
    var seen = Changes.Changed.of(SEEN);
    return seen.with(seen.withLists(tree("{'lines':{'0':{'count':5}}}")))
        .withLists(tree("{'lines':{'0':{'note':'x'}}}"));
  }

  @Test
  void itDoesNotFollowTheEngineToAnotherItem_whereAmendmentsMeet() {
    JsonNode wrong = tree("{'lines':[{'sku':1,'count':1},{'sku':2,'count':1,'note':'x'}]}");

    assertThat(Json.treeOrText(AmendedInput.of(SEEN, List.of(secondAmendment()), List.of(wrong))))
        .isEqualTo(tree("{'lines':[{'sku':1,'count':1,'note':'x'},{'sku':2,'count':1}]}"));
  }

  @Test
  void norWhereTheItemHasGone() {
    String offered = json("{'lines':[{'sku':3,'count':1},{'sku':2,'count':1}]}");
    JsonNode wrong = tree("{'lines':[{'sku':3,'count':1,'note':'x'},{'sku':2,'count':1}]}");

    String right = AmendedInput.of(offered, List.of(secondAmendment()), List.of(wrong));

    assertThat(Json.treeOrText(right).get("lines").isArray()).isFalse();
  }

  @Test
  void itAllowsWhatTheEngineDoes_amidTwinsMovesAndAmendmentsThatAreTakenBack() {
    int applied = 0;
    for (int round = 0; round < 20_000; round++) {
      var lines = new ArrayList<Map<String, Object>>();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        lines.add(line());
      }
      var seen = Changes.Changed.of(Json.write(Map.of("lines", lines)));
      var edits = new ArrayList<String>();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        edits.add(seen.withLists(changeTo(lines.size())));
        seen = seen.with(edits.getLast());
      }
      edits.removeIf(_ -> random.nextInt(4) == 0);
      repair(lines);
      String offered = Json.write(Map.of("lines", lines));
      var byEngine = Changes.Changed.of(offered);
      for (String edit : edits) {
        byEngine = byEngine.with(edit);
      }

      assertThat(AmendedInput.of(offered, edits))
          .as("%s under %s", offered, edits)
          .isEqualTo(Json.write(byEngine.value()));
      applied += !edits.isEmpty() && byEngine.value().get("lines").isArray() ? 1 : 0;
    }
    assertThat(applied).isBetween(5_000, 17_000);
  }

  private Map<String, Object> line() {
    return new TreeMap<>(
        Map.of(
            "sku",
            random.nextInt(3),
            "count",
            random.nextInt(2),
            "tags",
            List.of(random.nextInt(2))));
  }

  private JsonNode changeTo(int size) {
    var changes = new TreeMap<Integer, Object>();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      changes.put(
          random.nextInt(size),
          switch (random.nextInt(6)) {
            case 0 -> Map.of("tags", Map.of("0", random.nextInt(2)));
            case 1 -> Map.of("tags", List.of(random.nextInt(2)));
            case 2 -> Map.of("sku", random.nextInt(3));
            default -> Map.of("count", random.nextInt(3));
          });
    }
    return Json.treeOrText(Json.write(Map.of("lines", changes)));
  }

  private void repair(List<Map<String, Object>> lines) {
    for (int count = random.nextInt(3); count > 0; count--) {
      int place = random.nextInt(lines.size());
      switch (random.nextInt(4)) {
        case 0 -> Collections.shuffle(lines, random);
        case 1 -> lines.add(place, line());
        case 2 -> lines.set(place, line());
        default -> lines.get(place).put("count", random.nextInt(3));
      }
    }
  }
}
