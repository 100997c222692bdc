package dev.unpick.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.FeedPage;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release that added a field and a table has been used, and is then rolled back. */
final class RollbackTest {
  private final Table narrow = Table.of("shop", "items");
  private final Field<Long> price = narrow.integer("price");
  private final Table wide = Table.of("shop", "items");
  private final Field<Long> widePrice = wide.integer("price");
  private final Field<String> note = wide.text("note");
  private final Table extras = Table.of("shop", "extras");
  private final Field<String> extra = extras.text("extra");
  private final Service earlier = Service.named("shop").tables(narrow).build();
  private final Service later = Service.named("shop").tables(wide, extras).build();
  private final TestCluster unpick = TestCluster.of(later);
  private final Map<String, Object> copy = new HashMap<>();
  private @Nullable String cursor;

  private Inspection olga() {
    return unpick.cluster().inspector(Viewer.operator("olga"));
  }

  @Test
  void anEditOfTheFieldIsStillReplayed() {
    unpick.as("bot").insert(wide, "tea", Map.of("price", 1));
    unpick.as("ann").upsert(wide, "tea", Map.of("price", 4, "note", "green"));
    unpick.deploy(earlier);

    unpick.revoke("bot");

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(price, "tea")).isEqualTo(4);
  }

  @Test
  void aDecisionStillNamesTheTable() {
    unpick.as("ann").insert(wide, "tea", Map.of("price", 4));
    unpick.as("ann").insert(extras, "tea", Map.of("extra", "milk"));
    unpick.as("bot").set(extra, "tea", "salt");
    Actor clerk = unpick.as("clerk");
    clerk.read(extra, "tea");
    clerk.set(note, "tea", "salty");
    unpick.deploy(earlier);

    unpick.revoke("bot");

    assertThat(
            olga()
                .decisionGroups(new DecisionFilter(null, null, null))
                .getFirst()
                .example()
                .reads())
        .map(Change::field)
        .containsExactly("extra");
  }

  private List<String> follow() {
    var rows = new ArrayList<String>();
    FeedPage page;
    do {
      page = olga().feed("shop", cursor);
      if (page.reset()) {
        copy.clear();
      }
      page.changes()
          .forEach(row -> copy.compute(row.table() + " " + row.key(), (_, _) -> row.fields()));
      page.changes().forEach(row -> rows.add(row.table() + " " + row.fields()));
      cursor = page.cursor();
    } while (!page.caughtUp());
    return rows;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerKeepsNoRowOfTheTableThatARepairRemoves(boolean isCursorOf070) {
    unpick.as("ann").insert(wide, "tea", Map.of("price", 4));
    unpick.as("bot").insert(extras, "tea", Map.of("extra", "salt"));
    follow();
    assertThat(copy).containsOnlyKeys("items tea", "extras tea");
    if (isCursorOf070) {
      String json = new String(Base64.getUrlDecoder().decode(cursor), UTF_8);
      cursor =
          Base64.getUrlEncoder().encodeToString(json.replace(",\"tables\":2", "").getBytes(UTF_8));
    }

    unpick.deploy(earlier);
    unpick.revoke("bot");
    follow();

    assertThat(copy).containsOnlyKeys("items tea");
    assertThat(follow()).as("it is copied once").isEmpty();
  }

  @Test
  void theFeedGoesOnWithoutThem_andHasThemAgainWhenTheyComeBack() {
    unpick.as("ann").insert(wide, "tea", Map.of(widePrice.name(), 4, "note", "green"));
    unpick.as("ann").insert(extras, "tea", Map.of("extra", "milk"));
    unpick.deploy(earlier);
    assertThat(follow()).containsExactly("items {\"price\":4}");

    unpick.deploy(later);
    assertThat(follow())
        .containsExactlyInAnyOrder(
            "items {\"price\":4,\"note\":\"green\"}", "extras {\"extra\":\"milk\"}");
  }
}
