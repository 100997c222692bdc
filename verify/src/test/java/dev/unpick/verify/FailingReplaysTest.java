package dev.unpick.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A handler that fails only on a repaired value is asked about, and that repair is right. */
final class FailingReplaysTest {
  record Keyed(String key) {}

  record Noted(String key, String note) {}

  private static final Table ITEMS = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Endpoint<Keyed> SELL = new Endpoint<>("shop", "sell", Keyed.class, "key");
  private static final Endpoint<Keyed> TELL = new Endpoint<>("shop", "tell", Keyed.class, "key");
  private static final Endpoint<Noted> NOTE = new Endpoint<>("shop", "note", Noted.class, "key");
  private static final EffectKind<Keyed> POSTING =
      EffectKind.into(TELL, "posting").reversedBy(it -> it);
  private static final String LONG = "x".repeat(Limits.KEY_CHARS + 1);
  private static final Keyed SOUND = new Keyed("a");

  static Stream<Named<Consumer<Context>>> mistakes() {
    return Stream.of(
        Named.of("a call's empty key", it -> it.call("c", TELL, new Keyed(""))),
        Named.of("a call's key with a slash", it -> it.call("c", TELL, new Keyed("a/b"))),
        Named.of("a call's long key", it -> it.call("c", TELL, new Keyed(LONG))),
        Named.of("a call's long name", it -> it.call(LONG, TELL, SOUND)),
        Named.of("a call's missing member", it -> it.call("c", NOTE, new Noted("a", null))),
        Named.of("a look-up's empty key", it -> it.lookUp(ITEMS, "")),
        Named.of("a posting's empty key", it -> it.effect("e", POSTING, "r", new Keyed(""))),
        Named.of("a long reference", it -> it.effect("e", POSTING, LONG, SOUND)),
        Named.of("a long sequence", it -> it.serial(LONG, "n")),
        Named.of(
            "too much output",
            it -> it.call("c", NOTE, new Noted("a", "x".repeat(Limits.OUTPUT_CHARS)))),
        Named.of(
            "an error",
            _ -> {
              throw new NoClassDefFoundError("gone");
            }));
  }

  @ParameterizedTest
  @MethodSource("mistakes")
  void theRepairIsVerified(Consumer<Context> mistake) {
    Service shop =
        Service.named("shop")
            .tables(ITEMS)
            .effect(POSTING)
            .handler(Handler.of(TELL, 1, (_, _) -> {}))
            .handler(Handler.of(NOTE, 1, (_, _) -> {}))
            .handler(
                Handler.of(
                    SELL,
                    1,
                    (context, sale) -> {
                      if (context.row(ITEMS, sale.key).get(PRICE) == 5) {
                        mistake.accept(context);
                      }
                    }))
            .build();
    var unpick = TestCluster.of(new Catalog().add(shop, 1), Settings.defaults("test"));
    unpick.as("ann").insert(ITEMS, "tea", Map.of("price", 5));
    unpick.as("bot").set(PRICE, "tea", 1L);
    unpick.as("ann").call(SELL, new Keyed("tea"));
    unpick.revoke("bot");

    var stores = unpick.cluster().groups().stream().map(Group::store).toList();
    var verifier =
        new RepairVerifier(
            new ClusterCopy(unpick.now(), unpick.cluster().catalog(), stores), 1, null);
    Verification found = verifier.verify(verifier.oracle());

    assertThat(found.actions()).containsEntry(Status.AWAITING_DECISION, 1L);
    assertThat(found.result()).isEqualTo(Verification.Result.VERIFIED);
  }
}
