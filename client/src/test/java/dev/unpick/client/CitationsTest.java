package dev.unpick.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Limits;
import dev.unpick.model.api.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CitationsTest {
  private Instant now = Instant.EPOCH;
  private final Citations citations = new Citations(() -> now);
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
      citations.add(read % rows, "read " + read);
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
      citations.add("row", "read " + read);
    }
    assertThat(
            Cited.receipts(citations.forWrite(0), _ -> failedFuture(new IllegalStateException())))
        .isCompletedExceptionally();

    assertThat(reads(write())).hasSize(300);
  }

  @Test
  void largeReadsAreBundled_andTooManyForMemoryStopTheNextWrite() {
    String large = "r".repeat(3 << 20);
    citations.add("row", large + 1);
    citations.add("row", large + 2);
    assertThat(write()).startsWith("bundle 0").hasSize(2);

    for (int read = 3; read < 15; read++) {
      citations.add("row", large);
    }
    assertThatThrownBy(this::write).hasMessageContaining("Begin a new one");
  }

  @Test
  void aRefusalForOneReadDropsNoSoundValueOfAnother() {
    citations.add("tea", "stale tea");
    citations.add("jam", "sound jam");
    citations.refused(write(), List.of(new Reply.Stale(0, null)));

    citations.add("tea", "new tea");
    citations.add("jam", "new jam");

    assertThat(write()).containsExactlyInAnyOrder("sound jam", "new tea", "new jam");
  }

  @Test
  void aBundleThatIsRefusedLosesOnlyItsStaleRead_andOneThatGoesStaleIsRenewed() {
    for (int read = 0; read < 300; read++) {
      citations.add("row", "read " + read);
    }
    var _ =
        Cited.receipts(
            citations.forWrite(0),
            sent -> {
              citations.refused(sent, List.of(new Reply.Stale(sent.indexOf("read 7"), null)));
              return failedFuture(new IllegalStateException());
            });
    citations.add("row", "new read");
    List<String> cited = write();
    assertThat(reads(cited)).hasSize(300).doesNotContain("read 7");

    citations.refused(cited, List.of(new Reply.Stale(cited.indexOf("bundle 0"), "renewed")));
    citations.add("row", "newer read");
    assertThat(write()).contains("renewed").doesNotContain("bundle 0");
  }

  @Test
  void anEarlierAnswerToAWriteGoesOnlyOnceThatWriteIsMadeAgain() {
    citations.add("tick", "stale");
    citations.add("tick", "sound");
    citations.refused(write(), List.of(new Reply.Stale(0, null)));
    citations.cannotRepeat("tick");
    assertThat(write()).contains("stale");

    citations.add("row", "read");
    assertThat(write()).contains("stale");
    assertThat(citations.forRequest(0, "tick")).extracting(Cited::text).doesNotContain("stale");

    citations.addAnswer("tick", "new");
    assertThat(write()).containsExactlyInAnyOrder("sound", "read", "new");
  }

  @Test
  void aSessionThatKeepsWritingCitesItsFirstReadAfterAWeek() {
    List<String> cited = List.of();
    for (int hour = 0; hour < 7 * 24; hour++) {
      now = now.plus(Duration.ofHours(1));
      citations.add("row", "read " + hour);
      cited = write();
      assertThat(cited).doesNotContain("read " + (hour - 23));
    }
    assertThat(reads(cited)).hasSize(7 * 24);
  }

  @Test
  void anEarlierReadThatHasExpiredStopsWritesUntilItsRowIsReadAgain() {
    citations.add("row", "yesterday");
    now = now.plus(Duration.ofDays(1));
    citations.add("row", "today");
    assertThatThrownBy(this::write).hasMessageContaining("too old to cite");
    citations.add("row", "untold");
    assertThatThrownBy(this::write).hasMessageContaining("too old to cite");
    citations.refusedAsExpired();

    citations.add("row", "again");
    assertThat(write()).containsExactly("today", "untold", "again");
  }
}
