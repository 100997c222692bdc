package dev.unpick.lab.simulate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever a batch does to a published revision must reach the checkers. */
final class ReplicasTest {
  record At(String key) {}

  private final Table notes = Table.of("desk", "notes");
  private final Field<String> text = notes.text("text");
  private final Endpoint<At> quote = new Endpoint<>("desk", "quote", At.class, "key");
  private final Service desk =
      Service.named("desk")
          .tables(notes)
          .handler(Handler.answering(quote, 1, (c, in) -> c.row(notes, in.key()).get(text)))
          .build();
  private final Catalog catalog = new Catalog().add(desk, 1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private final Replicas replicas = new Replicas(catalog);
  private final Store store = unpick.cluster().group(1).store();
  private Position quoted = Position.START;

  @BeforeEach
  void repair() {
    unpick.settle();
    List<Batch.Put> nothing = List.of();
    replicas.committed(1, new Batch(store.lastBatch(), 0, nothing, List.of(), List.of(), 0));
    unpick
        .cluster()
        .onCommit(
            (group, batch) -> {
              if (group == 1) {
                replicas.committed(1, batch);
              }
            });
    unpick.as("ann").insert(notes, "a", Map.of("text", "right"));
    unpick.as("bot").set(text, "a", "wrong");
    quoted = unpick.as("ann").call(quote, new At("a")).action().position();
    unpick.revoke("bot");
  }

  @Test
  void checkersGetAllOfALongHistory() {
    int before = Replicas.actions(store, 0).size();
    for (int write = 0; write < 100; write++) {
      unpick.as("ann").set(text, "a", "x".repeat(20_000) + write);
    }

    assertThat(new Archive(store).actions(0, Integer.MAX_VALUE)).hasSizeLessThan(100);
    assertThat(Replicas.actions(store, 0)).hasSize(before + 100);
  }

  @Test
  void anItemThatLeavesTheIndexIsAViolation() {
    RevisionPage page = RevisionPage.of(store, quoted);
    page.remove(quoted, quoted.successor());

    assertLost(put(Spaces.REVISION_INDEX, Keys.of(page.until()), RevisionPage.CODEC.encode(page)));
  }

  @Test
  void soIsAnIndexThatIsClearedBeforeItHasExpired() {
    assertLost(next(List.of(), List.of(new Batch.Clear(Spaces.REVISION_INDEX, null))));
  }

  @Test
  void aBlockThatIsWrittenOverChangesItsRevisions() {
    RevisionRef ref = RevisionPage.of(store, quoted).refs(quoted).getFirst();
    int space = Spaces.ofRevisions(ref.epoch());
    byte[] key = RevisionRef.blockKey(RevisionRef.block(ref.address()));
    String block = new String(requireNonNull(store.get(space, key)), ISO_8859_1);

    Batch shown =
        replicas.committed(
            1, put(space, key, block.replace("right", "other").getBytes(ISO_8859_1)));

    assertThat(shown.puts())
        .filteredOn(put -> put.space() == Spaces.REVISED)
        .map(put -> HistoryCodec.REVISED.decode(requireNonNull(put.value())).current().answer())
        .contains("\"other\"");
    var copy = new Archive(replicas.stores().getFirst());
    assertThat(requireNonNull(copy.revised(quoted)).current().answer()).isEqualTo("\"other\"");
  }

  private void assertLost(Batch batch) {
    assertThatThrownBy(() -> replicas.committed(1, batch))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("has lost its revisions");
  }

  private Batch put(int space, byte[] key, byte[] value) {
    return next(List.of(new Batch.Put(space, key, value)), List.of());
  }

  private Batch next(List<Batch.Put> puts, List<Batch.Clear> clears) {
    return new Batch(store.lastBatch() + 1, store.lastBatch(), puts, clears, List.of(), 0);
  }
}
