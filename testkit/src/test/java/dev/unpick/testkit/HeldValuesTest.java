package dev.unpick.testkit;

import static dev.unpick.testkit.CrmAndSales.CARDS;
import static dev.unpick.testkit.CrmAndSales.CREDIT;
import static dev.unpick.testkit.CrmAndSales.CUSTOMERS;
import static dev.unpick.testkit.CrmAndSales.DAYS;
import static dev.unpick.testkit.CrmAndSales.NUMBER;
import static dev.unpick.testkit.CrmAndSales.PHONE;
import static dev.unpick.testkit.CrmAndSales.QUOTE;
import static dev.unpick.testkit.CrmAndSales.SALES;
import static dev.unpick.testkit.CrmAndSales.SET_PHONE;
import static dev.unpick.testkit.CrmAndSales.TERMS;
import static dev.unpick.testkit.CrmAndSales.withoutCalls;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.CrmAndSales.In;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which values wait for a service that is down, and that calls nobody. */
final class HeldValuesTest {
  @Test
  void aReplayThatWaitsInAnOutageHoldsNothingThatItOnlyReads() {
    TestCluster quiet = withoutCalls();
    quiet.as("ann").insert(CUSTOMERS, "c", Map.of("credit", 30));
    quiet.as("bot").set(CREDIT, "c", 999L);
    quiet.as("ann").call(QUOTE, new In("c", 100));
    quiet.cluster().group(SALES).stop(0);

    quiet.startRevoking("bot");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));

    assertThat(quiet.get(CREDIT, "c")).isEqualTo(30);
  }

  /** The key's first switch corrects what a write found that lies within its second draft. */
  @Test
  void aStaleReceiptIsRefusedWhileItsKeyIsDraftedASecondTime() {
    TestCluster quiet = withoutCalls();
    quiet.as("ann").insert(CUSTOMERS, "c", Map.of("credit", 30));
    quiet.as("bot").set(CREDIT, "c", 999L);
    var stale = quiet.as("reader").readRow(CUSTOMERS, "c", "credit").receipt();
    quiet.as("bot").set(DAYS, "usual", 1L);
    quiet.as("ann").call(QUOTE, new In("c", 0));
    quiet.as("ann").set(CREDIT, "c", 4L);
    quiet.settleAfterEachWrite(false);
    quiet.cluster().group(SALES).stop(0);
    RepairView repair = quiet.startRevoking("bot");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));
    assertThat(quiet.revised().keySet()).anyMatch(id -> id.partition() == 1);
    Network.Hold frontier = quiet.cluster().network().hold((from, to) -> from == 0 && to == 1);
    quiet.cluster().group(SALES).start();
    quiet.cluster().timeline().runFor(Duration.ofSeconds(2));
    assertThat(quiet.get(PHONE, "c")).as("the row has yet to switch again").isEqualTo(1);

    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> quiet.as("ann").cite(stale).insert(TERMS, "odd", Map.of("days", 2)))
        .withMessageContaining("STALE_RECEIPT");

    frontier.release();
    quiet.finish(repair);
  }

  private static RepairView reinstateInAnOutage(TestCluster quiet) {
    quiet.cluster().group(SALES).stop(0);
    RepairView repair = quiet.order(new Control.Reinstate(quiet.author(), "clerk", true));
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));
    return repair;
  }

  @Test
  void aRowThatIsSavedAfterTheOrderStaysThroughAnOutage() {
    TestCluster quiet = withoutCalls();
    quiet.as("bot").insert(CUSTOMERS, "c", Map.of("credit", 30));
    quiet.as("bot").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    quiet.cluster().group(SALES).stop(0);
    quiet.settleAfterEachWrite(false);
    quiet
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long backlogDelay(int group) {
                return 3_000_000;
              }
            });
    RepairView repair = quiet.startRevoking("bot");
    quiet.cluster().timeline().runFor(Duration.ofMillis(2500));

    quiet.as("ann").call(SET_PHONE, new In("c", 555));
    quiet.cluster().setConditions(Conditions.CALM);
    quiet.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(quiet.exists(CARDS, "c")).isFalse();
    assertThat(quiet.get(PHONE, "c")).isEqualTo(555);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);
    assertThat(quiet.get(PHONE, "c")).isEqualTo(555);
  }

  private static TestCluster withARevokedSaveOfNothing() {
    TestCluster quiet = withoutCalls();
    quiet.as("ann").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    Actor clerk = quiet.as("clerk");
    clerk.insert(CARDS, "d", Map.of(NUMBER.name(), 2));
    clerk
        .cite(clerk.readRow(CARDS, "c").receipt())
        .cite(clerk.readRow(TERMS, "usual").receipt())
        .save(CARDS, "c", Map.of(NUMBER.name(), 1));
    quiet.revoke("clerk");
    return quiet;
  }

  @Test
  void aSaveThatChangedNothingWaitsForTheServiceThatItCited() {
    TestCluster quiet = withARevokedSaveOfNothing();

    RepairView repair = reinstateInAnOutage(quiet);

    assertThat(quiet.get(NUMBER, "d")).isEqualTo(2);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpsertThatWaitsHoldsTheRowThatItMayCreate(boolean empty) {
    TestCluster quiet = withoutCalls();
    quiet.as("bot").insert(CUSTOMERS, "c", Map.of("credit", 1));
    Actor clerk = quiet.as("clerk");
    clerk
        .cite(clerk.readRow(TERMS, "usual").receipt())
        .upsert(CUSTOMERS, "c", empty ? Map.of() : Map.of("credit", 30));
    ActionId set = quiet.as("clerk").set(PHONE, "c", 555L).action();
    quiet.revoke("clerk");
    quiet.revoke("bot");

    RepairView repair = reinstateInAnOutage(quiet);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);

    assertThat(Objects.requireNonNull(quiet.revised().get(set)).revisions())
        .filteredOn(it -> it.repair() == repair.id())
        .hasSize(1);
    assertThat(quiet.get(PHONE, "c")).isEqualTo(555);
  }

  @Test
  void aPartitionThatSuchASaveHadHaltedServesAgain() {
    TestCluster quiet = withARevokedSaveOfNothing();
    RepairView repair = reinstateInAnOutage(quiet);

    HaltedStores.withNoReadsLearned(quiet.cluster().group(1));
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));

    assertThat(quiet.get(NUMBER, "c")).isEqualTo(1);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);
    assertThat(quiet.get(NUMBER, "d")).isEqualTo(2);
  }

  @Test
  void aRelapseThatShowsOnlyAfterAnOutageIsNotPublished() {
    TestCluster quiet = withoutCalls();
    quiet.as("first").set(DAYS, "usual", 999L);
    quiet.as("second").insert(TERMS, "odd", Map.of("days", 1));
    Actor clerk = quiet.as("clerk");
    clerk.cite(clerk.readRow(TERMS, "odd").receipt()).call(SET_PHONE, new In("c", 555));
    quiet.revoke("first");
    quiet.cluster().group(1).stop(0);
    quiet.startRevoking("second");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));
    assertThat(quiet.exists(TERMS, "odd")).isFalse();

    quiet.cluster().group(1).start();
    quiet.advance(Duration.ofSeconds(4));

    assertThat(quiet.get(CREDIT, "c")).isEqualTo(30);
    assertThat(quiet.decisions()).hasSize(1);
  }

  @Test
  void aSecondRevocationPublishesInAnOutage() {
    TestCluster quiet = withoutCalls();
    quiet.as("first").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    quiet.as("second").insert(CARDS, "d", Map.of(NUMBER.name(), 2));
    quiet.cluster().group(SALES).stop(0);

    quiet.startRevoking("first");
    quiet.startRevoking("second");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(20));

    assertThat(quiet.exists(CARDS, "c")).isFalse();
    boolean stands = quiet.exists(CARDS, "d");
    KnownBug.stillBreaks(() -> assertThat(stands).isFalse());
  }
}
