package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whatever a handler sends either arrives as it was meant, or fails that handler. */
final class OddValuesTest {
  record Ask(String key, String way, int digits, int scale, int depth) {}

  record Nest(String key, BigDecimal number, @Nullable Nest inner) {}

  record Charge(String key, long amount, String note) {}

  record Helped(String key, long amount, String note) {
    public boolean isRefund() {
      return amount < 0;
    }
  }

  private final Table account = Table.of("ledger", "account");
  private final Field<String> got = account.text("got");
  private final Field<Long> owed = account.counter("owed");
  private final Endpoint<Ask> ask = new Endpoint<>("shop", "ask", Ask.class, "key");
  private final Endpoint<Nest> keep = new Endpoint<>("ledger", "keep", Nest.class, "key");
  private final Endpoint<Charge> charge = new Endpoint<>("ledger", "charge", Charge.class, "key");
  private final Endpoint<Helped> help = new Endpoint<>("ledger", "help", Helped.class, "key");
  private final EffectKind<Nest> posting = EffectKind.into(keep, "posting");
  private final EffectKind<Nest> wire = EffectKind.through("bank", "wire", Nest.class);
  private final EffectKind<Helped> fee =
      EffectKind.into(help, "fee").reversedBy(it -> new Helped(it.key, -it.amount, it.note));
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .effect(posting)
              .effect(wire)
              .effect(fee)
              .handler(Handler.answering(ask, 1, this::send))
              .build(),
          Service.named("ledger")
              .tables(account)
              .handler(
                  Handler.of(
                      keep, 1, (on, in) -> on.row(account, in.key).upsert().set(got, "" + in)))
              .handler(Handler.of(charge, 1, (on, in) -> add(on, in.amount)))
              .handler(Handler.of(help, 1, (on, in) -> add(on, in.amount)))
              .build());

  private void add(Context context, long amount) {
    context.row(account, context.key()).upsert().add(owed, amount);
  }

  private static Nest nest(Ask in) {
    var number = new BigDecimal(new BigInteger("7".repeat(in.digits)), in.scale);
    var nest = new Nest(in.key, number, null);
    for (int level = 1; level < in.depth; level++) {
      nest = new Nest(in.key, number, nest);
    }
    return nest;
  }

  @SuppressWarnings("NullAway") // A service need not use a checker of nulls.
  private Nest send(Context context, Ask in) {
    switch (in.way) {
      case "call" -> context.call("it", keep, nest(in));
      case "posting" -> context.effect("it", posting, in.key, nest(in));
      case "wire" -> context.effect("it", wire, in.key, nest(in));
      case "helped" -> context.call("it", help, new Helped(in.key, 5, ""));
      case "own record" ->
          context.call(
              "it",
              new Endpoint<>("ledger", "charge", Helped.class, "key"),
              new Helped(in.key, 5, ""));
      case "fee" -> context.effect("it", fee, in.key, new Helped(in.key, 5, ""));
      case "null call" -> context.call("it", charge, new Charge(in.key, 5, null));
      case "null fee" -> context.effect("it", fee, in.key, new Helped(in.key, 5, null));
      default -> {
        return nest(in);
      }
    }
    return new Nest(in.key, BigDecimal.ONE, null);
  }

  private void ask(String way) {
    unpick.as("bot").call(ask, new Ask("ann", way, 1, 0, 1));
  }

  @Test
  void valuesWithinTheLimitsArriveExactly_andOthersFailTheirSender() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 120; round++) {
      var in =
          new Ask(
              "k" + round,
              List.of("call", "posting", "wire", "answer").get(round % 4),
              random.nextInt(97, 102),
              List.of(-100, -9, 0, 50, 100, 105, 300).get(random.nextInt(7)),
              random.nextInt(29, 34));
      if (in.digits > 100 || in.depth > 32) {
        assertThatThrownBy(() -> unpick.as("ann").call(ask, in), "%s", in)
            .isInstanceOf(RefusedException.class)
            .hasMessageMatching("(?s).*at most (100 digits|32 deep).*");
        continue;
      }
      String answer = unpick.as("ann").call(ask, in).answer();
      switch (in.way) {
        case "wire" -> assertThat(unpick.receivers().sent(wire)).endsWith(nest(in));
        case "answer" -> assertThat(answer).contains(nest(in).number.toString());
        default -> assertThat(unpick.get(got, in.key)).isEqualTo(nest(in).toString());
      }
    }
  }

  @Test
  void aRecordWithAHelperMethodIsDeliveredAndReversed() {
    List.of("helped", "own record", "fee").forEach(this::ask);
    assertThat(unpick.get(owed, "ann")).isEqualTo(15);

    unpick.revoke("bot");
    assertThat(unpick.get(owed, "ann")).isZero();
  }

  @Test
  void aNullThatItsReceiverCouldNotReadFailsTheSender() {
    for (String way : List.of("null call", "null fee")) {
      assertThatThrownBy(() -> ask(way)).hasMessageContaining("note is missing");
    }
  }
}
