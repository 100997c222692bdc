package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An undo cannot be refused, so it can bring together more texts than a row may hold. */
final class JoinedRowTest {
  private static final int CHAPTERS = 39;
  private static final int PART = CHAPTERS / 3;
  private static final String BOOK = "book";

  record Part(String id, int first, boolean written) {}

  private final Table book = Table.of("press", "book");
  private final Field<Long> edition = book.integer("edition");
  private final List<Field<String>> chapters =
      IntStream.range(0, CHAPTERS).mapToObj(number -> book.text("c" + number)).toList();
  private final Endpoint<Part> revise = new Endpoint<>("press", "revise", Part.class, "id");
  private final Catalog catalog =
      new Catalog()
          .add(
              Service.named("press")
                  .tables(book)
                  .handler(Handler.of(revise, 1, this::revise))
                  .build(),
              1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private final Actor ann = unpick.as("ann");

  private void revise(Context context, Part part) {
    Row row = context.row(book, part.id());
    String text = part.written() ? "汉".repeat(Limits.VALUE_CHARS) : "" + row.get(edition);
    chapters.subList(part.first(), part.first() + PART).forEach(field -> row.set(field, text));
  }

  @Test
  void itCanBeShortenedLiveAndInAReplayAndThenBeDeleted() {
    ann.insert(book, BOOK, Map.of("edition", 1));
    for (int first = 0; first < CHAPTERS; first += PART) {
      ann.call(revise, new Part(BOOK, first, true));
      unpick.as("bot").call(revise, new Part(BOOK, first, false));
    }
    unpick.as("editor").set(edition, BOOK, 2L);
    unpick.revoke("bot");
    assertThatThrownBy(() -> ann.set(edition, BOOK, 3L)).hasMessageContaining("at most");

    ann.set(chapters.getLast(), BOOK, "The end");
    ann.call(revise, new Part(BOOK, 0, false));
    unpick.revoke("editor");

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(chapters.getFirst(), BOOK)).isEqualTo("1");
    ann.call(revise, new Part(BOOK, PART, false));
    ann.delete(book, BOOK);
    assertThat(unpick.exists(book, BOOK)).isFalse();
    Report report =
        Oracle.of(catalog, List.of(unpick.cluster().group(1).store()), unpick.repairs())
            .thoroughly()
            .check();
    assertThat(report.isClean()).as("%s", report).isTrue();
  }
}
