package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.UnaffectedValues;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The agent creates a row, and a handler that would otherwise have created it adds a note. */
class ReadWatchTest {
  private static final Table CARDS = Table.of("desk", "cards");
  private static final Field<String> NAME = CARDS.text("name");
  private static final Field<String> NOTE = CARDS.text("note");
  private static final Endpoint<Note> ADD = new Endpoint<>("desk", "note", Note.class, "card");

  public record Note(String card, String text) {}

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("desk")
              .tables(CARDS)
              .handler(Handler.of(ADD, 1, ReadWatchTest::note))
              .build());

  private final RowSample.Place place =
      new RowSample.Place(
          unpick.cluster().catalog().serviceOrThrow("desk").partitionOf("c"), new RowRef(0, "c"));

  private static void note(Context context, Note note) {
    Row card = context.row(CARDS, note.card());
    if (!card.exists()) {
      card.insert();
    }
    card.set(NOTE, note.text());
  }

  @Test
  void onlyTheAgentsFieldMayChangeUnderAReader() {
    unpick.as(Firm.PRICING_AGENT).insert(CARDS, "c", Map.of(NAME.name(), "wrong"));
    long first = unpick.as("ann").call(ADD, new Note("c", "first")).action().position().clock();
    RowSample rows = RowSample.of(stores(), List.of(new Span(0, 1)));
    long second = unpick.as("ann").call(ADD, new Note("c", "second")).action().position().clock();
    unpick.revoke(Firm.PRICING_AGENT);

    assertThat(rows.suspect()).containsExactly(place);
    assertThat(wrong(first, Map.of("name", "wrong", "note", "first"))).isEmpty();
    assertThat(wrong(first, Map.of("note", "first"))).isEmpty();
    assertThat(wrong(second, Map.of("note", "second"))).isEmpty();
    assertThat(wrong(second, Map.of("note", "first"))).hasSize(1);
    assertThat(wrong(first, Map.of("name", "wrong"))).hasSize(1);
    assertThat(wrong(first, null))
        .singleElement()
        .asString()
        .contains("no repair changes", "first");
  }

  private List<Store> stores() {
    return unpick.cluster().partitions().stream().<Store>map(Group::store).toList();
  }

  private List<String> wrong(long clock, @Nullable Map<String, String> fields) {
    ObjectNode json = fields == null ? null : Json.MAPPER.valueToTree(fields);
    var values = new UnaffectedValues();
    values.seen(ReadWatch.sighting(unpick.cluster().catalog(), place, clock, json));
    UnaffectedValues.Audit audit = values.audit(stores(), unpick.repairs(), Runnable::run);
    assertThat(audit.ofRepairedRows()).isEqualTo(1);
    return audit.wrong();
  }
}
