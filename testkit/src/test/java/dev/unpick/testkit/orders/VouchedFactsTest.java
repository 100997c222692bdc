package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Handler;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An amendment runs a fact on what its author saw. No expected value here is the engine's. */
final class VouchedFactsTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  /** The fact adds up its input, a read and a look-up, so 10 + 1,000 + 10 is right. */
  private ActionId recordAFact() {
    depot.deploy(
        Handler.of(
                Depot.CHARGE,
                2,
                (it, in) -> {
                  var account = it.row(Depot.ACCOUNTS, in.key());
                  long price = it.lookUp(Depot.ITEMS, in.key()).get(Depot.PRICE);
                  account.add(Depot.OWED, in.amount() + account.get(Depot.CAP) + price);
                })
            .fact());
    depot.price("owner", 10);
    depot.cap("owner", 1000);
    depot.price("pricer", 20);
    depot.cap("capper", 2000);
    return depot.place();
  }

  @ParameterizedTest
  @CsvSource({
    "pricer, capper, 0, 2040", "pricer, capper, 1, 2020", "pricer, capper, 2, 2020",
    "pricer, capper, 3, 1020", "capper, pricer, 0, 2040", "capper, pricer, 1, 1040",
    "capper, pricer, 2, 1040", "capper, pricer, 3, 1020"
  })
  void inEverySequence_beforeARevocationOrInItsPlan(String one, String other, int turn, long seen) {
    var amendment = Depot.change(recordAFact(), "note", "checked");
    int step = 0;
    for (String principal : List.of(one, other)) {
      if (turn == step++) {
        unpick.amend(amendment);
      }
      RepairView plan = depot.revocation(principal);
      unpick.advance(Duration.ofSeconds(1));
      if (turn == step++) {
        depot.plan(plan, amendment);
      }
      depot.approve(plan);
    }

    assertThat(depot.owed()).isEqualTo(seen);
    if (seen != 1020) {
      assertThat(depot.asked()).containsExactly("fact-changed");
      depot.decide("rerun");
    }
    assertThat(depot.asked()).isEmpty();
    assertThat(depot.owed()).isEqualTo(1020);
  }
}
