package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An order to erase is sent again under its idempotency key, after the key has new rows. */
final class RepeatedErasureTest {
  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;
  private final ErasureCommand.Erase order =
      new ErasureCommand.Erase(unpick.author(), EVERYWHERE, List.of("ann"), 0);

  @Test
  void theRepeatTakesNoNewRow() {
    erase();
    buyAgain();

    erase();

    assertThat(unpick.exists(ORDERS, "ann/new")).isTrue();
  }

  @Test
  void norAfterARestoreToBeforeTheOrder() {
    long cut = unpick.cluster().timeline().now();
    shop.pass(2);
    erase();
    RestoredBank.markRestored(unpick.cluster(), cut);
    unpick.cluster().groups().forEach(Group::start);
    shop.pass(3);
    buyAgain();

    erase();

    assertThat(unpick.exists(ORDERS, "ann/new")).isTrue();
  }

  private void erase() {
    Reply reply = unpick.cluster().call(unpick.cluster().coordinator(), order);
    assertThat(reply).isInstanceOf(Reply.Erasures.class);
    shop.pass(3);
  }

  private void buyAgain() {
    String input = Json.write(new ErasedShop.Order("ann", "new", "", 0));
    String key = DatedKeys.of(unpick.now(), "a");
    var request = new Command.Invoke(Caller.of("ann"), key, "ship", input, List.of());
    unpick.cluster().call(shop.partition("shop", "ann"), request);
    assertThat(unpick.exists(ORDERS, "ann/new")).isTrue();
  }
}
