package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import org.junit.jupiter.api.Test;

/** Reversals leave in no order, from any partition, for an account that may not be overdrawn. */
class ClearingAccountsTest {
  private static final Table ACCOUNTS = Table.of("bank", "accounts");
  private static final Field<Long> BALANCE = ACCOUNTS.counter("balance");

  record Move(String slip, String account, long cents) {}

  private static final Endpoint<Move> MOVE = new Endpoint<>("bank", "move", Move.class, "slip");
  private static final Endpoint<Move> POST = new Endpoint<>("bank", "post", Move.class, "account");
  private static final EffectKind<Move> ENTRY =
      EffectKind.into(POST, "entry").reversedBy(it -> new Move(it.slip, it.account, -it.cents));

  private final TestCluster cluster =
      TestCluster.of(
          Service.named("bank")
              .tables(ACCOUNTS)
              .effect(ENTRY)
              .handler(
                  Handler.of(MOVE, 1, (context, it) -> context.effect("entry", ENTRY, it.slip, it)))
              .handler(Handler.of(POST, 1, ClearingAccountsTest::post).internal())
              .build());

  private static void post(Context context, Move move) {
    Row account = context.row(ACCOUNTS, move.account);
    account.upsert();
    if (move.cents < 0 && !account.atLeast(BALANCE, -move.cents)) {
      throw new Rejection("The account does not hold that much");
    }
    account.add(BALANCE, move.cents);
  }

  @Test
  void moneyThatOnlyPassedThroughIsReversedUnasked() {
    for (int slip = 0; slip < 12; slip++) {
      cluster.as("bot").call(MOVE, new Move("in" + slip, "a" + slip % 4, 500));
      cluster.as("bot").call(MOVE, new Move("out" + slip, "a" + slip % 4, -500));
    }

    cluster.revoke("bot");

    for (int account = 0; account < 4; account++) {
      assertThat(cluster.get(BALANCE, "a" + account)).isZero();
    }
    assertThat(cluster.decisions()).isEmpty();
  }
}
