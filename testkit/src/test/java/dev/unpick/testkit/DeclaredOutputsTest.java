package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.DeclaredOutputs;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.view.HandlerOutputs;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Handlers are held to the writes and calls that their own release declares. */
final class DeclaredOutputsTest {
  record Key(String id) {}

  private final Table tabs = Table.of("cafe", "tabs");
  private final Field<String> mode = tabs.text("mode");
  private final Field<Long> owed = tabs.counter("owed");
  private final Field<Long> tips = tabs.counter("tips");
  private final Endpoint<Key> order = new Endpoint<>("cafe", "order", Key.class, "id");
  private final Endpoint<Key> tip = new Endpoint<>("cafe", "tip", Key.class, "id");
  private final Handler<Key> undeclared = Handler.of(order, 1, this::order);

  private void order(Context context, Key input) {
    Row tab = context.row(tabs, input.id()).add(owed, 1);
    switch (tab.get(mode)) {
      case "add" -> tab.add(tips, 1);
      case "call" -> context.call("tip", tip, input);
      case "delete" -> tab.delete();
      case "all" -> {
        tab.set(mode, "plain").add(tips, 1);
        context.call("tip", tip, input);
      }
      default -> {}
    }
  }

  private Service cafe(Handler<?>... versions) {
    Service.Builder cafe = Service.named("cafe").tables(tabs);
    for (Handler<?> version : versions) {
      cafe.handler(version);
    }
    return cafe.handler(
            Handler.of(tip, 1, (context, in) -> context.row(tabs, in.id()).add(tips, 1)))
        .build();
  }

  private TestCluster start(Handler<Key> handler, String firstMode) {
    var unpick = TestCluster.of(cafe(handler));
    unpick.as("ann").insert(tabs, "1", Map.of("mode", firstMode));
    return unpick;
  }

  private void callOrder(TestCluster unpick) {
    unpick.as("till").call(order, new Key("1"));
  }

  /** The bot hides the branch that the order takes once the bot is revoked. */
  private TestCluster hiding(Handler<Key> handler, String branch) {
    TestCluster unpick = start(handler, branch);
    unpick.as("bot").set(mode, "1", "plain");
    callOrder(unpick);
    return unpick;
  }

  @Test
  void aRunThatExceedsItsDeclarationFailsWholeAndNamesAllThatIsMissing() {
    TestCluster unpick = start(undeclared.writes(owed), "all");

    assertThatThrownBy(() -> callOrder(unpick))
        .hasMessageContaining(
            "cafe.order does not declare that it calls cafe.tip, and writes cafe.tabs.mode, and"
                + " writes cafe.tabs.tips.");
    assertThat(unpick.get(owed, "1")).isZero();
    assertThat(unpick.get(tips, "1")).isZero();
  }

  @Test
  void aDeleteNeedsTheTableAndNotJustItsFields() {
    assertThatThrownBy(() -> callOrder(start(undeclared.writes(mode, owed, tips), "delete")))
        .hasMessageContaining("inserts or deletes rows of cafe.tabs");

    TestCluster unpick = start(undeclared.writes(tabs), "delete");
    callOrder(unpick);
    assertThat(unpick.exists(tabs, "1")).isFalse();
  }

  @Test
  void declaredWritesAndCallsAreMade() {
    TestCluster unpick = start(undeclared.writes(owed).calls(tip).writes(mode, tips), "all");
    callOrder(unpick);
    assertThat(unpick.get(tips, "1")).isEqualTo(2);
  }

  @Test
  void aReplayThatExceedsItAsksAndCanRunUnderAWiderRelease() {
    TestCluster unpick = hiding(undeclared.writes(owed), "call");
    unpick.deploy(cafe(undeclared.writes(owed).calls(tip)));

    unpick.revoke("bot");

    Decision asked = unpick.decisions().getFirst();
    assertThat(asked.doubt().cause()).isEqualTo(Doubt.Cause.NOW_THROWS);
    assertThat(asked.doubt().toString()).contains("does not declare that it calls cafe.tip");
    assertThat(unpick.get(tips, "1")).isZero();

    unpick.patch(order, 1, 1);
    assertThat(unpick.get(tips, "1")).isEqualTo(1);
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void aLaterDeclarationDoesNotBindOldActions() {
    TestCluster unpick = hiding(undeclared, "add");
    unpick.deploy(cafe(undeclared.writes(owed)));

    unpick.revoke("bot");

    assertThat(unpick.get(tips, "1")).isEqualTo(1);
    assertThat(unpick.decisions()).isEmpty();
    assertThatThrownBy(() -> callOrder(unpick)).hasMessageContaining("writes cafe.tabs.tips");
  }

  @Test
  void historyShowsWhatHandlersDidLiveAndInRepairs() {
    TestCluster unpick = hiding(undeclared, "call");
    unpick.revoke("bot");

    var inspector = unpick.cluster().inspector(Viewer.operator("olga"));

    assertThat(inspector.outputs("cafe", TimeRange.ALL, null).items())
        .containsExactly(
            new HandlerOutputs(
                "cafe", "order", 1, undeclared.writes(owed).calls(tip).declaration(), null),
            new HandlerOutputs("cafe", "tip", 1, undeclared.writes(tips).declaration(), null));
  }

  @Test
  void aHandlersOutputsAreThoseOfAllItsVersions() {
    Handler<Key> second = Handler.of(order, 2, this::order).writes(tips).calls(tip);
    var cafe = new Catalog().add(cafe(undeclared.writes(owed), second), 1).serviceOrThrow("cafe");

    DeclaredOutputs outputs = cafe.outputsOf("order");

    assertThat(outputs.cells(0)).isEqualTo(Cells.bit(owed.number()) | Cells.bit(tips.number()));
    assertThat(outputs.calls()).containsExactly(new DeclaredOutputs.Target("cafe", "tip"));
    assertThat(cafe.outputsOf("tip").callsAnything()).isTrue();
  }

  @Test
  void aDeclarationThatCannotHoldIsRefusedAtOnce() {
    assertThatThrownBy(() -> undeclared.writes(Table.of("bank", "accounts")))
        .hasMessageContaining("belongs to another service");
    assertThatThrownBy(() -> undeclared.readOnly().calls(tip)).hasMessageContaining("read-only");
    assertThatThrownBy(() -> start(undeclared.writes(Table.of("cafe", "menu")), "plain"))
        .hasMessageContaining("The declaration of cafe.order is wrong: cafe has no table menu");
  }
}
