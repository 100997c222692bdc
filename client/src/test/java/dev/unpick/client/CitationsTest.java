package dev.unpick.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Limits;
import dev.unpick.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CitationsTest {
  private final Citations citations = new Citations();
  private final List<List<String>> bundles = new ArrayList<>();

  private CompletableFuture<String> bundle(List<String> receipts) {
    assertThat(receipts).hasSizeBetween(1, Limits.RECEIPTS);
    bundles.add(receipts);
    return completedFuture("bundle " + (bundles.size() - 1));
  }

  private Set<String> reads(List<String> receipts) {
    var all = new HashSet<String>();
    for (String receipt : receipts) {
      all.addAll(
          receipt.startsWith("bundle ")
              ? reads(bundles.get(Integer.parseInt(receipt.substring(7))))
              : Set.of(receipt));
    }
    return all;
  }

  private List<String> write() {
    return Cited.receipts(citations.forWrite(0), this::bundle).join();
  }

  @ParameterizedTest
  @CsvSource({"1, 70000, 70000", "1, 3000, 1", "255, 1000, 7"})
  void everyReadIsCitedWithinTheLimit(int rows, int reads, int readsForEachWrite) {
    List<String> cited = List.of();
    for (int read = 1; read <= reads; read++) {
      citations.add(read % rows, "value " + read, "read " + read);
      if (read % readsForEachWrite == 0 || read == reads) {
        cited = write();
        assertThat(cited.size()).isLessThanOrEqualTo(Limits.RECEIPTS);
      }
    }

    assertThat(reads(cited)).hasSize(reads);
  }

  @Test
  void aBundleThatFailedIsAskedForAgain() {
    for (int read = 0; read < 300; read++) {
      citations.add("row", "value " + read, "read " + read);
    }
    assertThat(
            Cited.receipts(citations.forWrite(0), _ -> failedFuture(new IllegalStateException())))
        .isCompletedExceptionally();

    assertThat(reads(write())).hasSize(300);
  }

  @Test
  void largeReadsAreBundled_andTooManyForMemoryStopTheNextWrite() {
    String large = "r".repeat(3 << 20);
    citations.add("row", "1", large + 1);
    citations.add("row", "2", large + 2);
    assertThat(write()).startsWith("bundle 0").hasSize(2);

    for (int read = 3; read < 15; read++) {
      citations.add("row", "" + read, large);
    }
    assertThatThrownBy(this::write).hasMessageContaining("Begin a new one");
  }

  @Test
  void aRefusalForOneReadDropsNoSoundValueOfAnother() {
    var session = new Citations();
    session.add("tea", "250", "stale tea");
    session.add("jam", "80", "sound jam");
    session.refused(session.forWrite(0));

    session.add("tea", "2.50", "new tea");
    session.add("jam", "50", "new jam");

    assertThat(session.receipts()).contains("new tea", "new jam").doesNotContain("stale tea");
    KnownBug.stillBreaks(() -> assertThat(session.receipts()).contains("sound jam"));
  }
}
