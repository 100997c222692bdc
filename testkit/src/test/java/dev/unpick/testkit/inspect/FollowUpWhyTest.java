package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Why;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Why a receiver's answer was taken back, when later repairs have touched the same action. */
@SuppressWarnings("NullAway.Init")
class FollowUpWhyTest {
  private static final Table PARCEL = Table.of("shop", "parcel");
  private static final Field<Long> WEIGHT = PARCEL.integer("weight");
  private static final Field<Long> FEE = PARCEL.integer("fee");
  private static final Field<Long> PAID = PARCEL.integer("paid");

  record Key(String key) {}

  record Label(String key) {}

  private static final Endpoint<Key> SHIP = new Endpoint<>("shop", "ship", Key.class, "key");
  private static final Endpoint<Key> BOOKED = new Endpoint<>("shop", "booked", Key.class, "key");
  private static final EffectKind<Label> LABEL =
      EffectKind.through("carrier", "label", Label.class).voidable().onResult(BOOKED);

  private final TestCluster test =
      TestCluster.of(
          Service.named("shop")
              .tables(PARCEL)
              .effect(LABEL)
              .handler(Handler.of(SHIP, 1, FollowUpWhyTest::ship))
              .handler(Handler.of(BOOKED, 1, (_, _) -> {}).internal())
              .build());

  private RepairView followUp;
  private ActionId result;

  private static void ship(Context context, Key in) {
    var parcel = context.row(PARCEL, in.key);
    parcel.set(PAID, parcel.get(FEE));
    if (parcel.get(WEIGHT) > 0) {
      context.effect("label", LABEL, in.key, new Label(in.key));
    }
  }

  @BeforeEach
  void revokeTheScales() {
    test.as("ann").insert(PARCEL, "p", Map.of("weight", 0, "fee", 1));
    test.as("scales").set(WEIGHT, "p", 5L);
    test.as("pricer").set(FEE, "p", 9L);
    test.as("ann").call(SHIP, new Key("p"));
    test.revoke("scales");
    followUp = test.repairs().getLast();
    result = ((Ruling.Verdict) followUp.rulings().getFirst()).action();
  }

  @Test
  void itBlamesTheRepairThatChangedTheEffect() {
    test.revoke("pricer");
    test.reinstate("scales");

    Why why = Teashop.inspect(test).why(result, followUp.id());

    assertThat(why.ruling()).startsWith("operator revoked scales");
    assertThat(why.steps().getFirst().because()).contains("a receiver's answer");
    assertThat(why.steps())
        .map(step -> step.affected().action().handler())
        .containsExactly("booked", "ship", "$edit");
  }

  @Test
  void aPersonsRulingOnTheResultIsTheirOwn() {
    RepairView decided =
        test.decide(new Ruling.Verdict(result, Ruling.Choice.REPLACE, "{\"key\":\"p\"}", 0));

    assertThat(Teashop.inspect(test).why(result, decided.id()).ruling())
        .startsWith("operator decided to replace it");
  }
}
