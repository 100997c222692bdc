package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A replay deletes the restored rows of a large erased key in pieces. */
final class ErasurePieceTest {
  private final Field<String> text = Table.of("shop", "note").text("text");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(Service.named("shop").tables(text.table()).build(), 1),
          Settings.defaults("test"));
  private final Store store = unpick.cluster().partitionOf("shop", "ann").store();

  @Test
  void aPieceThatDeletesAnotherKeysRowHasLostAWrite() {
    unpick.as("clerk").insert(text.table(), "bob", Map.of("text", "stays"));
    for (int row = 0; row < 60; row++) {
      unpick.as("bot").insert(text.table(), "ann/" + row, Map.of("text", "x".repeat(50_000)));
    }
    unpick.revoke("bot");
    unpick.erase(List.of("shop"), "ann");
    unpick.reinstate("bot");
    assertThat(check().examples()).isEmpty();

    deleteInTheFirstPiece("bob");

    assertThat(check().wrongCells()).isPositive();
  }

  private void deleteInTheFirstPiece(String key) {
    Revised piece =
        unpick.revised().values().stream()
            .filter(it -> it.action().isErasure() && !it.action().position().isLive())
            .min(Comparator.comparing(it -> it.action().position()))
            .orElseThrow();
    var rows = new ArrayList<>(piece.current().writes().stream().map(Write::row).toList());
    var other = new RowRef(rows.getFirst().table(), key);
    rows.add(other);
    Revision revision = piece.standing().with(Run.erasing(piece.current().input(), rows));
    var forged = new Revised(piece.action(), List.of(revision), null);

    var spoiler = new Spoiler(store);
    Batch.Put forgotten = Forgery.forgetting(store, piece.action().position());
    spoiler.put(forgotten.space(), forgotten.key(), forgotten.value());
    spoiler.put(
        Spaces.REVISED, Keys.of(piece.action().position()), HistoryCodec.REVISED.encode(forged));
    spoiler.put(Spaces.ROWS, Keys.of(other), null);
  }

  private Report check() {
    return Oracle.of(unpick.cluster().catalog(), List.of(store), unpick.repairs()).check();
  }
}
