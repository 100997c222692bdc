package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each customer gets one gift. Ann has had hers, and her second request is on its way. */
final class OnlyOnceAfterErasureTest {
  record Wish(String customer) {}

  private static final Table GIFTS = Table.of("billing", "gifts");
  private static final Field<Long> GIVEN = GIFTS.integer("given");
  private static final Endpoint<Wish> ASK = new Endpoint<>("shop", "ask", Wish.class, "customer");
  private static final Endpoint<Wish> GIVE =
      new Endpoint<>("billing", "give", Wish.class, "customer");
  private static final EffectKind<Wish> GIFT = EffectKind.through("post", "gift", Wish.class);

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .handler(Handler.of(ASK, 1, (context, in) -> context.call("give", GIVE, in)))
              .build(),
          Service.named("billing")
              .tables(GIFTS)
              .effect(GIFT)
              .handler(Handler.of(GIVE, 1, OnlyOnceAfterErasureTest::give))
              .build());
  private final Group shop = unpick.cluster().partitionOf("shop", "ann");

  private static void give(Context context, Wish in) {
    if (!context.row(GIFTS, in.customer).exists()) {
      context.row(GIFTS, in.customer).insert().set(GIVEN, 1L);
      context.effect("gift", GIFT, in.customer, in);
    }
  }

  @BeforeEach
  void strandHerSecondRequestInTheShop() {
    unpick.as("web").call(ASK, new Wish("ann"));
    assertThat(unpick.receivers().sent(GIFT)).hasSize(1);
    unpick.settleAfterEachWrite(false);
    Group billing = unpick.cluster().partitionOf("billing", "ann");
    billing.stop(0);
    unpick.as("web").call(ASK, new Wish("ann"));
    shop.stop(0);
    unpick.cluster().network().dropAll();
    billing.start();
  }

  private List<Wish> giftsOnceTheShopIsBack() {
    shop.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    return unpick.receivers().sent(GIFT);
  }

  @Test
  void aLateRequestGetsNoSecondGift() {
    assertThat(giftsOnceTheShopIsBack()).hasSize(1);
  }

  @Test
  void norIfSheIsErasedBeforeItArrives() {
    unpick.erase(List.of("billing"), "ann");

    List<Wish> gifts = giftsOnceTheShopIsBack();

    assertThat(unpick.exists(GIFTS, "ann")).isFalse();
    KnownBug.stillBreaks(() -> assertThat(gifts).hasSize(1));
  }
}
