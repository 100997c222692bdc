package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An amendment that had joined a revocation's plan is taken back, and the revocation stands. */
final class JoinedPlansTest {
  enum Way {
    REOPENED,
    AUTHOR_REVOKED
  }

  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private RepairView revokeTheBotWith(Amendment amendment) {
    var order = new AmendmentOrder(List.of(amendment), "a test", unpick.plan("bot").id(), null);
    return unpick.apply(depot.operator.amend(new Control.Author("rogue", "a test", ""), order));
  }

  private void takeBack(RepairView repair, Way way) {
    switch (way) {
      case REOPENED -> depot.reopen(repair);
      case AUTHOR_REVOKED -> unpick.revoke("rogue");
    }
  }

  private Amendment raiseOfAPriceThatFails() {
    ActionId price = unpick.as("clerk").set(Depot.PRICE, "ann", Depot.UNLUCKY).action();
    return Depot.change(price, "fields", Map.of("price", 998));
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatOnlyItHadLetSucceedEnds(Way way) {
    Amendment raise = raiseOfAPriceThatFails();
    depot.place();
    RepairView repair = revokeTheBotWith(raise);
    depot.assertOwed(998);

    takeBack(repair, way);

    depot.assertOwed(0);
    assertThat(depot.asked()).containsExactly("call-failed");
  }

  @ParameterizedTest
  @EnumSource
  void theRevokedPriceDoesNotReturnToTheActionThatItAmended(Way way) {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.price("bot", 999);
    RepairView repair = revokeTheBotWith(Depot.change(depot.place(), "note", "second"));
    unpick.revoke("lax");

    takeBack(repair, way);

    assertThat(depot.card()).containsExactly(999L, -999L, 70L);
    assertThat(depot.note()).isEqualTo("first");
    assertThat(depot.asked()).containsExactly("now-rejected");
  }

  @Test
  void itIsInTheResultsAgainOnceItsAuthorIsReinstated() {
    theRevokedPriceDoesNotReturnToTheActionThatItAmended(Way.AUTHOR_REVOKED);

    unpick.reinstate("rogue");

    depot.assertOwed(70);
    assertThat(depot.note()).isEqualTo("second");
  }

  @ParameterizedTest
  @EnumSource
  void aFactThatOnlyItHadLetRunIsAsItWasRecorded(Way way) {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    RepairView repair = revokeTheBotWith(Depot.change(depot.place(), "note", "second"));
    depot.assertOwed(70);

    takeBack(repair, way);

    depot.assertOwed(999);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @ParameterizedTest
  @EnumSource
  void aRunEndsAlsoIfTheRevocationChangedTheSameValue(Way way) {
    Amendment raise = raiseOfAPriceThatFails();
    depot.price("bot", 100 + Depot.UNLUCKY);
    depot.place();
    RepairView repair = revokeTheBotWith(raise);
    depot.assertOwed(998);

    takeBack(repair, way);

    assertThat(depot.asked()).hasSize(1);
    depot.assertOwed(0);
  }
}
