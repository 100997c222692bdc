package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.PAY;
import static dev.unpick.testkit.ErasedShop.PRICE;
import static dev.unpick.testkit.ErasedShop.PRICES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.view.Erasure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** An erasure is gone on the word of the replicas and the backup, and never by the date alone. */
class GoneTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long ALL = Long.MAX_VALUE;

  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  private Erasure after(int days, long purgedRound, List<String> silent, long backupFrom) {
    for (int day = 0; day < days; day++) {
      unpick.advance(Duration.ofDays(1));
      shop.pass(3);
      shop.inspect()
          .witnessErasures(
              cleared ->
                  new ErasureCommand.Witness(cleared, purgedRound, silent, now(), backupFrom, DAY));
    }
    return unpick.erasure(1);
  }

  private long now() {
    return unpick.cluster().timeline().now();
  }

  @Test
  void itWaitsForTheBackupToLoseTheOrder_thenForEveryReplica_andThenForTheBackupAgain() {
    shop.call(PAY, "secret", "1");
    shop.inspect()
        .erase(new ErasureCommand.Erase(unpick.author(), EVERYWHERE, List.of("secret"), DAY));

    assertThat(after(60, ALL, List.of(), 1).state()).isEqualTo(Erasure.State.ERASED);
    assertThat(unpick.placesOf("secret")).as("A restore may need the key").isNotEmpty();

    long pruned = now();
    assertThat(after(6, 0, List.of("n3"), pruned).state()).isEqualTo(Erasure.State.ERASED);
    assertThat(unpick.placesOf("secret")).isEmpty();

    Erasure purged = after(4, ALL, List.of(), pruned);
    assertThat(purged.state()).isEqualTo(Erasure.State.ERASED);
    assertThat(purged.goneMicros()).isGreaterThan(now());
    assertThat(purged.heldBy()).contains("backup");

    assertThat(after(1, ALL, List.of(), now()).state()).isEqualTo(Erasure.State.GONE);
    assertThat(after(1, 0, List.of("n3"), 0).state()).isEqualTo(Erasure.State.GONE);
  }

  @Test
  void aLateRepairThatRenewsARowsReadersMovesTheDateAsFar() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    List.of("a", "b", "c", "d").forEach(it -> shop.call(PAY, it, "1"));
    unpick.erase(EVERYWHERE, "tea", "a", "b", "c", "d");
    unpick.advanceTo(now() + 14 * DAY);
    unpick.revoke("bot");
    unpick.questions().forEach(unpick::close);

    for (long limit = now() + 90 * DAY;
        unpick.erasure(1).state() != Erasure.State.GONE && now() < limit; ) {
      unpick.advanceTo(now() + DAY);
    }
    assertThat(unpick.erasure(1).state()).isEqualTo(Erasure.State.GONE);
    assertThat(unpick.exists(PRICES, "tea")).isFalse();
    assertThat(unpick.placesOf("tea")).isEmpty();
  }
}
