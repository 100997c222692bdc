package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.unpick.core.DiskRoom;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Spaces;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank's disks have no room, while the shop's have. */
final class FullDisksTest {
  private static final int PURCHASES = 200;

  private final Purchases shop = new Purchases();
  private final TestCluster unpick = shop.unpick;
  private final Group bank = unpick.cluster().partitionOf("bank", "cy");

  @BeforeEach
  void raiseAPrice() {
    shop.item("box", "EUR", 100);
    unpick.as("bot").set(shop.price, "box", 200L);
  }

  private void buyMany() {
    IntStream.range(0, PURCHASES).forEach(_ -> shop.buy("cy", "box", "transfer"));
  }

  @ParameterizedTest
  @EnumSource(names = {"SCARCE", "NONE"})
  void aRepairDraftsNothingThere_andEndsOnceThereIsRoom(DiskRoom room) {
    buyMany();
    bank.diskRoom = room;
    int before = bank.log().size();

    RepairView repair = unpick.startRevoking("bot");
    shop.runFor(30);

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);
    assertThat(bank.log().stream().skip(before).flatMap(batch -> batch.puts().stream()))
        .filteredOn(put -> Spaces.isOfEpoch(put.space()))
        .hasSizeLessThan(room == DiskRoom.NONE ? PURCHASES / 10 : 2 * PURCHASES);

    bank.diskRoom = DiskRoom.ENOUGH;
    unpick.finish(repair);
    shop.runFor(30);
    assertThat(shop.cents(shop.transfer).stream().mapToLong(it -> it).sum())
        .isEqualTo(100L * PURCHASES);
  }

  /**
   * At some of these moments the repair has sealed the shop, and the bank has yet to come to rest.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 20, 25, 30, 35, 40, 50, 60, 80})
  void theShopGoesOnSelling_wheneverTheRepairIsPaused(int afterMillis) {
    buyMany();
    unpick.settleAfterEachWrite(false);
    RepairView repair = unpick.startRevoking("bot");
    var saved = new AtomicInteger();
    String input = Json.write(new Purchases.Buy("cy", "box", "transfer"));
    var order = new Command.Invoke(Caller.of("web"), "", "buy", input, List.of());
    for (int millis = 0; millis < afterMillis; millis++) {
      unpick
          .cluster()
          .partitionOf("shop", "cy")
          .submit(order, reply -> saved.addAndGet(reply instanceof Reply.Done ? 1 : 0));
      unpick.cluster().timeline().runFor(Duration.ofMillis(1));
    }

    bank.diskRoom = DiskRoom.NONE;
    shop.runFor(5);

    assertThatNoException().isThrownBy(() -> shop.buy("di", "box", "transfer"));
    assertThat(unpick.show(repair).holdingUp())
        .allMatch(it -> it.toString().contains("has no room on its disks"));

    bank.diskRoom = DiskRoom.ENOUGH;
    unpick.finish(repair);
    shop.runFor(30);
    assertThat(shop.cents(shop.transfer).stream().mapToLong(it -> it).sum())
        .isEqualTo(100L * (PURCHASES + 1 + saved.get()));
  }

  @Test
  void callsStayWithTheirCaller_andRunOnceThereIsRoom() {
    bank.diskRoom = DiskRoom.NONE;
    unpick.settleAfterEachWrite(false);
    int before = bank.log().size();

    buyMany();
    shop.runFor(30);

    assertThat(bank.log().stream().skip(before).mapToInt(batch -> batch.puts().size()).sum())
        .isLessThan(PURCHASES / 10);
    assertThat(shop.cents(shop.transfer)).isEmpty();

    bank.diskRoom = DiskRoom.ENOUGH;
    shop.runFor(30);
    assertThat(shop.cents(shop.transfer)).hasSize(PURCHASES);
  }
}
