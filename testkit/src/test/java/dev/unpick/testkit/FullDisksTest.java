package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.DiskRoom;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Spaces;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
