package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Receipts for reads of a history that a restore or a resume has since forgotten. */
final class ForgottenReceiptTest {
  private static final Table ITEMS = Table.of("menu", "items");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Table QUOTES = Table.of("sales", "quotes");
  private static final Field<Long> QUOTED = QUOTES.integer("quoted");

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("menu").tables(ITEMS).build(), 1)
              .add(Service.named("sales").tables(QUOTES).build(), 1),
          Settings.defaults("test"));

  @BeforeEach
  void citeTheTableOnce() {
    unpick.as("owner").insert(ITEMS, "tea", Map.of("price", 10));
    quote(readTea());
  }

  @Test
  void aValueThatOnlyTheForgottenHistoryHadIsStale() {
    Runnable restore = backUp(unpick.cluster().groups());
    unpick.as("owner").set(PRICE, "tea", 77L);
    Receipt forgotten = readTea();

    restore.run();

    assertStale(forgotten);
  }

  @Test
  void alsoIfOnlyItsSourceWentBack() {
    Runnable resume = backUp(List.of(unpick.cluster().group(1)));
    unpick.as("owner").set(PRICE, "tea", 77L);
    Receipt forgotten = readTea();

    resume.run();

    assertStale(forgotten);
  }

  @Test
  void alsoIfNobodyHadHeardOfWhatItLost() {
    Runnable resume = backUp(List.of(unpick.cluster().group(1)));
    Network.Hold silence = unpick.cluster().network().hold((from, to) -> from == 1 && to == 2);
    unpick.settleAfterEachWrite(false);
    unpick.as("owner").set(PRICE, "tea", 77L);
    Receipt forgotten = readTea();
    silence.drop();

    resume.run();
    unpick.advance(Duration.ofSeconds(2));

    assertStale(forgotten);
  }

  @Test
  void aValueThatANewRepairHasUndoneIsStale_thoughTheForgottenHistoryHadAsManyRepairs() {
    unpick.as("bot").set(PRICE, "tea", 99L);
    Runnable restore = backUp(unpick.cluster().groups());
    unpick.revoke("other");
    Receipt wrong = readTea();
    restore.run();

    unpick.revoke("bot");

    assertStale(wrong);
  }

  @Test
  void aValueThatBothHistoriesHaveIsTaken() {
    Runnable restore = backUp(unpick.cluster().groups());
    unpick.as("owner").insert(ITEMS, "jam", Map.of("price", 5));
    Receipt right = readTea();
    restore.run();

    unpick.as("clerk").cite(right).insert(QUOTES, "late", Map.of("quoted", 10));

    assertThat(unpick.get(QUOTED, "late")).isEqualTo(10);
  }

  private Runnable backUp(List<Group> groups) {
    List<Group.Point> points = groups.stream().map(Group::point).toList();
    return () -> {
      for (int index = 0; index < groups.size(); index++) {
        groups.get(index).goBackTo(points.get(index));
      }
      groups.forEach(Group::start);
      unpick.settle();
    };
  }

  private Receipt readTea() {
    return unpick.as("reader").readRow(ITEMS, "tea").receipt();
  }

  private void quote(Receipt receipt) {
    unpick.as("clerk").cite(receipt).upsert(QUOTES, "tea", Map.of("quoted", 1));
  }

  private void assertStale(Receipt receipt) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> quote(receipt))
        .matches(refusal -> refusal.problem() == Problem.STALE_RECEIPT);
  }
}
