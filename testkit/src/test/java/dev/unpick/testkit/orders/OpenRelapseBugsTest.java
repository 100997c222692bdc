package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.testkit.TestCluster;
import dev.unpick.testsupport.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sale in doubt is left at a revoked price, though repairs had put it right (N2509, N2510). */
final class OpenRelapseBugsTest {
  private static final long REFUSED_PRICE = 5000;

  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  /** The account's cap serves as a fee. */
  private static void charge(Context context, Depot.Charge in) {
    Row account = context.row(Depot.ACCOUNTS, in.key());
    long fee = account.get(Depot.CAP);
    if (fee == 0 || in.amount() == REFUSED_PRICE) {
      throw new Rejection("No price");
    }
    account.add(Depot.OWED, in.amount() + fee);
    context.effect("pay", Depot.CARD, in.key(), new Depot.Payment(in.key(), in.amount() + fee));
  }

  @BeforeEach
  void sellAndPutRight() {
    depot.deploy(Handler.of(Depot.CHARGE, 2, OpenRelapseBugsTest::charge));
    depot.price("owner", 1);
    depot.price("temp", 3);
    depot.price("refused", REFUSED_PRICE);
    depot.price("bot", 900);
    depot.cap("owner", 10);
    depot.cap("clerk", 0);
    depot.cap("greedy", 20);
    depot.place();
    unpick.revoke("temp", "refused", "bot", "clerk", "greedy");
    depot.assertOwed(11);
  }

  @Test
  void aStopLeavesNoHoldAtTheValueThatItTakesBack() {
    RepairView waiting = depot.withhold(() -> depot.reinstatement("bot"));
    depot.approve(depot.reinstatement("clerk"));

    unpick.stop(waiting);

    assertThatItIsStillWrong();
  }

  @Test
  void norIfThatValueWasRevokedAgainBeforeTheStop() {
    RepairView waiting = depot.withhold(() -> depot.reinstatement("bot"));
    depot.approve(depot.reinstatement("refused"));
    depot.approve(depot.revocation("bot"));

    unpick.stop(waiting);

    assertThatItIsStillWrong();
  }

  @Test
  void aStopBringsNoSaleBackAtAPriceThatWasRevokedWhileItWasUndone() {
    depot.withhold(() -> depot.reinstatement("bot"));
    RepairView waiting = depot.withhold(() -> depot.revocation("till"));
    depot.approve(depot.revocation("bot"));
    depot.approve(depot.reinstatement("refused"));

    unpick.stop(waiting);

    assertThatItIsStillWrong();
  }

  @Test
  void aHeldSaleLosesAPriceThatIsThenRevoked() {
    depot.withhold(() -> depot.reinstatement("temp"));
    depot.approve(depot.reinstatement("refused"));

    depot.approve(depot.revocation("temp"));

    assertThatItIsStillWrong();
  }

  private void assertThatItIsStillWrong() {
    assertThat(depot.asked()).containsExactly("now-rejected");
    KnownBug.stillBreaks(() -> assertThat(depot.owed()).isEqualTo(11));
  }
}
