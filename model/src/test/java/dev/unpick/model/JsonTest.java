package dev.unpick.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.unpick.model.view.FeedPage;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
  record Line(String item, long quantity) {}

  record Order(List<Line> lines) {}

  @Test
  void readsTheFeedOfANodeThatIsNotUpgradedYet() {
    String page =
        """
        {"changes":[],"cursor":"c","reset":false,"copying":false,"more":false,"unavailable":[]}
        """;

    assertThat(Json.readAnswer(page, FeedPage.class).origins()).isEmpty();
  }

  @Test
  void explainsMistakesInTheSendersTerms() {
    assertEquals("lines[0].quantity is missing", mistake("[{'item':'tea'}]"));
    assertEquals(
        "lines[0].quantity must be a whole number", mistake("[{'item':'tea','quantity':1.5}]"));
    assertEquals("lines[0].item must be text", mistake("[{'item':7,'quantity':1}]"));
    assertEquals(
        "lines[0].size is not a member. The members there are: [item, quantity]",
        mistake("[{'item':'tea','quantity':1,'size':2}]"));
    assertEquals("lines[0] must be an object", mistake("[3]"));
    assertEquals("lines must be a list", mistake("3"));
  }

  private static String mistake(String lines) {
    String json = "{'lines':%s}".formatted(lines).replace('\'', '"');
    return String.valueOf(
        assertThrows(IllegalArgumentException.class, () -> Json.read(json, Order.class))
            .getMessage());
  }
}
