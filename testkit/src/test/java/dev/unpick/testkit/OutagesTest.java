package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs while services are down, and what others can do meanwhile. */
final class OutagesTest {
  record Sale(String key, boolean billed, long price) {
    Sale(String key, boolean billed) {
      this(key, billed, 0);
    }
  }

  private static final Duration TURN = Duration.ofSeconds(4);

  /** A service with a price, and a total that each sale reads and writes. */
  private static final class Shop {
    final Table tab;
    final Field<Long> price;
    final Field<Long> total;
    final Endpoint<Sale> sell;
    final Endpoint<Sale> note;
    final Service service;

    Shop(String name, String partnersName, Supplier<Shop> partner) {
      tab = Table.of(name, "tab");
      price = tab.integer("price");
      total = tab.integer("total");
      sell = new Endpoint<>(name, "sell", Sale.class, "key");
      var bill = new Endpoint<>(partnersName, "sell", Sale.class, "key");
      Handler<Sale> handler =
          Handler.of(
              sell,
              1,
              (context, in) -> {
                Row row = context.row(tab, in.key());
                boolean checked = in.key().equals("checked") && !in.billed();
                if (checked) {
                  context.lookUp(partner.get().tab, "a").exists();
                }
                row.set(total, row.get(total) + (checked ? in.price() : row.get(price)));
                if (in.billed() && row.get(price) > 1) {
                  context.call(
                      "it",
                      in.key().equals("noted") ? partner.get().note : bill,
                      new Sale(in.key(), false, row.get(price)));
                }
              });
      note = new Endpoint<>(name, "note", Sale.class, "key");
      Handler<Sale> fact =
          Handler.of(note, 1, (context, _) -> context.lookUp(partner.get().tab, "a").exists());
      var partners = new Declaration(List.of(), List.of(partnersName));
      service =
          Service.named(name)
              .tables(tab)
              .handler(handler.writes(total).declaring(partners))
              .handler(fact.fact().writes())
              .build();
    }
  }

  private final List<Shop> shops =
      List.of(new Shop("east", "west", () -> shop(1)), new Shop("west", "east", () -> shop(0)));
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(shops.get(0).service, 1).add(shops.get(1).service, 1),
          Settings.defaults("test"));
  private final List<Group> groups = unpick.cluster().partitions();
  private final Shop east = shops.getFirst();
  private final long[] sold = new long[2];
  private int requests;
  private boolean billsEachSale;
  private boolean restartsCoordinator;

  private Shop shop(int index) {
    return shops.get(index);
  }

  @BeforeEach
  void open() {
    shops.forEach(shop -> unpick.as("ann").insert(shop.tab, "a", Map.of("price", 1, "total", 0)));
  }

  /** Each shop is up alone for a turn, and sells all the while. */
  private RepairView takeTurns(int turns) {
    groups.get(1).stop(0);
    RepairView repair = unpick.startRevoking("bot");
    for (int turn = 0; turn < turns; turn++) {
      int up = turn % 2;
      groups.get(1 - up).stop(0);
      groups.get(up).start();
      for (int sale = 0; sale < 20; sale++) {
        if (restartsCoordinator && sale == 10) {
          unpick.cluster().coordinator().restart();
        }
        String input = Json.write(new Sale("a", billsEachSale));
        groups
            .get(up)
            .submit(
                new Command.Invoke(
                    Caller.of("till"), "sale-" + ++requests, "sell", input, List.of()),
                reply -> sold[up] += reply instanceof Reply.Done ? 1 : 0);
        unpick.cluster().timeline().runFor(TURN.dividedBy(20));
      }
    }
    return unpick.show(repair);
  }

  @Test
  void aRepairEndsThoughTwoServicesWithBusyKeysAreNeverUpTogether() {
    shops.forEach(shop -> unpick.as("bot").set(shop.price, "a", 9L));

    RepairView repair = takeTurns(12);

    assertThat(repair.state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.get(shops.get(1).total, "a")).isEqualTo(sold[1]).isGreaterThan(40);
  }

  @Test
  void aRepairEndsThoughServicesThatOweEachOtherMessagesAreNeverUpTogether() {
    unpick.as("bot").set(east.price, "a", 9L);
    unpick.as("till").call(east.sell, new Sale("a", true));

    RepairView repair = takeTurns(12);

    assertThat(repair.state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.get(shops.get(1).total, "a")).isEqualTo(sold[1]);
  }

  /** Three show that they take turns. Then one seals, the other switches, and so does the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatTakesFewTurns(boolean owing) {
    shops.forEach(shop -> unpick.as("bot").set(shop.price, "a", 9L));
    unpick.as("till").call(east.sell, new Sale("a", owing));
    billsEachSale = owing;

    assertThat(takeTurns(6).state()).isEqualTo(RepairView.State.DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfTheCoordinatorRestartsInEachTurn(boolean owing) {
    restartsCoordinator = true;

    thatTakesFewTurns(owing);
  }

  /** West gets a call with the bot's price, and can run it only while east is up too. */
  private RepairView takeTurnsWithAWaitingCall(String key, long rightPrice) {
    shops.forEach(
        shop -> unpick.as("ann").insert(shop.tab, key, Map.of("price", rightPrice, "total", 0)));
    groups.get(1).stop(0);
    unpick.settleAfterEachWrite(false);
    unpick.as("bot").set(east.price, key, 9L);
    unpick.as("till").call(east.sell, new Sale(key, true));
    return takeTurns(12);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "1, 0"})
  void aRepairEndsThoughAnAmendedCallWaitsToLookUpItsCallersRow(long rightPrice, long billed) {
    RepairView repair = takeTurnsWithAWaitingCall("checked", rightPrice);

    assertThat(repair.state()).isEqualTo(RepairView.State.DONE);
    groups.getFirst().start();
    unpick.settle();
    assertThat(unpick.get(shop(1).total, "checked")).isEqualTo(billed);
    unpick.reinstate("bot");
    assertThat(unpick.get(shop(1).total, "checked")).isEqualTo(9);
  }

  @Test
  void alsoIfThatCallIsAFact() {
    RepairView repair = takeTurnsWithAWaitingCall("noted", 2);

    KnownBug.stillBreaks(() -> assertThat(repair.state()).isEqualTo(RepairView.State.DONE));
    groups.getFirst().start();
    unpick.finish(repair);
    assertThat(unpick.decisions()).hasSize(1);
  }

  @Test
  void aServiceThatIsDownAndWasNeverTouchedHoldsUpNoRepair() {
    unpick.as("bot").set(east.price, "a", 9L);
    groups.get(1).stop(0);

    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));

    assertThat(unpick.get(east.price, "a")).isEqualTo(1);
    groups.get(1).start();
    unpick.finish(repair);
  }

  /** Cites a read of west's row, which is from before a repair, once west is down. */
  private Reply citeAfterRevoking(String principal, Duration planned) {
    Table west = shops.get(1).tab;
    Actor ann = unpick.as("ann");
    unpick.as("bot").insert(west, "other", Map.of("price", 9));
    ann.cite(ann.readRow(west, "a").receipt()).set(east.total, "a", 1L);
    Receipt receipt = ann.readRow(west, "a").receipt();
    RepairView plan = unpick.plan(principal);
    unpick.cluster().timeline().runFor(planned);
    unpick.as("ann").set(east.total, "a", 2L);
    unpick.apply(plan);
    return citeWhileWestIsDown(receipt);
  }

  private Reply citeWhileWestIsDown(Receipt receipt) {
    groups.get(1).stop(0);

    var replies = new ArrayList<Reply>();
    var edit = new EditInput(EditInput.Kind.UPSERT, "tab", "b", null, null);
    groups
        .getFirst()
        .submit(new Command.Edit(Caller.of("ann"), "", edit, List.of(receipt)), replies::add);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    return replies.getFirst();
  }

  @Test
  void aRepairThatLeftATableAloneLetsItsReceiptsBeCitedWhileTheirSourceIsDown() {
    assertThat(citeAfterRevoking("idle", Duration.ZERO)).isInstanceOf(Reply.Done.class);
  }

  @Test
  void aRepairOfAnotherRowLetsAReceiptBeCitedWhileItsSourceIsDown() {
    assertThat(citeAfterRevoking("bot", Duration.ZERO)).isInstanceOf(Reply.Done.class);
  }

  @Test
  void alsoIfThatRepairsNoticeWasForgottenWhileItWasOpen() {
    assertThat(citeAfterRevoking("bot", Duration.ofSeconds(10))).isInstanceOf(Reply.Done.class);
  }

  private Reply citeAfterAnElectionIn(Group group) {
    Actor ann = unpick.as("ann");
    ann.cite(ann.readRow(shop(1).tab, "a").receipt()).set(east.total, "a", 1L);
    Receipt receipt = ann.readRow(shop(1).tab, "a").receipt();
    group.restart();
    unpick.settle();
    return citeWhileWestIsDown(receipt);
  }

  @Test
  void alsoIfItsSourceHadGotANewLeader() {
    assertThat(citeAfterAnElectionIn(groups.get(1))).isInstanceOf(Reply.Done.class);
  }

  @Test
  void alsoIfTheCitingPartitionHad() {
    Reply reply = citeAfterAnElectionIn(groups.getFirst());

    KnownBug.stillBreaks(() -> assertThat(reply).isInstanceOf(Reply.Done.class));
  }
}
