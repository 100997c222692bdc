package dev.unpick.examples.tidewell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One customer and one order, through each way in which a wrong price can spread. */
class TidewellTest {
  private static final String ORDER = "1";
  private static final String LINE = Orders.lineKey(ORDER, 1);

  /** Two kettles at £20, and £4 of postage. */
  private static final long RIGHT_TOTAL = 44_00;

  private final Region region = Tidewell.regions(1).getFirst();
  private final Orders orders = region.orders();
  private final Billing billing = region.billing();
  private final Inventory inventory = region.inventory();
  private final Carrier carrier = region.carrier();
  private final TestCluster test =
      TestCluster.of(new Tidewell().services(Map.of()).toArray(Service[]::new));

  @BeforeEach
  void placeAnOrder() {
    var labels = new AtomicInteger();
    test.receivers()
        .behave(
            EffectKind.through(Carrier.CONNECTOR, "booking", Carrier.Booking.class),
            attempt ->
                Outcome.done(
                    attempt.verb() == Attempt.Verb.VOID
                        ? ""
                        : Json.write(Map.of("tracking", "T" + labels.incrementAndGet()))));
    test.as("sam").insert(region.tariffs().table, "north", Map.of("base", 350, "perKilo", 50));
    test.as("sam").call(billing.open, new Billing.Open("ada", "ada@customers.example", 100_00));
    test.as("sam")
        .call(inventory.stock, new Inventory.Stock("kettle", "A kettle", new BigDecimal("20"), 5));
    var line = new Orders.Line("kettle", 2, null);
    test.as("shop")
        .call(orders.place, new Orders.Place(ORDER, "ada", "1 Quay", "north", List.of(line)));
  }

  @Test
  void anOrderIsBilledReservedBookedAndMailed() {
    checkout();

    assertThat(test.get(orders.total, ORDER)).isEqualTo(RIGHT_TOTAL);
    assertThat(test.get(billing.posted, "ada")).isEqualTo(RIGHT_TOTAL);
    assertThat(test.get(inventory.reserved, "kettle")).isEqualTo(2);
    assertThat(test.get(orders.tracking, ORDER)).isEqualTo("T1");
    assertThat(mails())
        .extracting(Mail::body)
        .containsExactly("Order 1 comes to £44.00.", "Its tracking number is T1.");
    assertThatThrownBy(this::checkout)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("not open");
  }

  @Test
  void aRepairLiftsAWrongHoldAndKeepsTheEditsBesideIt() {
    misprice("200");
    checkout();
    assertThat(test.get(orders.status, ORDER)).isEqualTo(Orders.HELD);
    var clerk = test.as("sam");
    clerk.readRow(orders.orders, ORDER);
    clerk.set(orders.note, ORDER, "Rang about the hold");

    test.revoke("pricing");

    assertThat(test.get(orders.status, ORDER)).isEqualTo(Orders.RELEASED);
    assertThat(test.get(orders.note, ORDER)).isEqualTo("Rang about the hold");
    assertThat(test.get(inventory.available, "kettle")).isEqualTo(3);
    assertThat(test.get(orders.tracking, ORDER)).isEqualTo("T1");
    assertThat(test.get(billing.balance, "ada")).isEqualTo(RIGHT_TOTAL);
    assertThat(test.get(billing.posted, "ada")).isEqualTo(RIGHT_TOTAL);
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void aRepairTakesBackAShipmentThatCreditDidNotCover() {
    test.as("shop").call(orders.changeQuantity, new Orders.ChangeQuantity(ORDER, 1, 5));
    misprice("2");
    checkout();
    assertThat(test.get(inventory.available, "kettle")).isZero();

    test.revoke("pricing");

    assertThat(test.get(orders.status, ORDER)).isEqualTo(Orders.HELD);
    assertThat(test.get(inventory.available, "kettle")).isEqualTo(5);
    assertThat(test.exists(carrier.parcels, ORDER)).isFalse();
    assertThat(test.receivers().log()).anyMatch(attempt -> attempt.verb() == Attempt.Verb.VOID);
    assertThat(mails()).hasSize(3);
    assertThat(mails().getLast().body()).contains("£104.00", "Please ignore that");
  }

  @Test
  void aWrongTariffLeadsToARebookingAndOneCorrection() {
    test.as("pricing").set(region.tariffs().perKilo, "north", 900L);
    checkout();
    test.as("depot").call(carrier.scan, new Carrier.Scan(ORDER, "Leith"));

    test.revoke("pricing");

    assertThat(test.get(orders.tracking, ORDER)).isEqualTo("T2");
    assertThat(mails()).hasSize(3);
    assertThat(mails().getLast().body()).contains("£44.00", "T2");
    assertThat(test.decisions())
        .extracting(Decision::handler, decision -> decision.doubt().cause())
        .containsExactly(tuple("scan", Doubt.Cause.FACT_CHANGED));
  }

  @Test
  void aRefundOfMoreThanTheRightInvoiceGoesToAPerson() {
    misprice("200");
    checkout();
    test.as("sam").call(billing.refund, new Billing.Invoice("ada", ORDER, 360_00));

    test.revoke("pricing");

    assertThat(test.decisions())
        .extracting(Decision::handler, decision -> decision.doubt().cause())
        .containsExactly(tuple("refund", Doubt.Cause.NOW_REJECTED));
  }

  @Test
  void regionsRepeatTheServicesAndShareTheTariffs() {
    List<Service> services = new Tidewell().services(Map.of("regions", "10"));

    assertThat(services).extracting(Service::name).hasSize(50).doesNotHaveDuplicates();
    assertThat(services.stream().flatMap(service -> service.tables().stream()))
        .filteredOn(table -> table.name().equals("tariffs"))
        .hasSize(1);
    assertThatThrownBy(() -> new Tidewell().services(Map.of("regions", "0")))
        .hasMessageContaining("from 1 to 99");
  }

  private void misprice(String pounds) {
    test.as("pricing").set(orders.price, LINE, new BigDecimal(pounds));
  }

  private void checkout() {
    test.as("shop").call(orders.checkout, new Orders.Order(ORDER));
  }

  private List<Mail> mails() {
    return test.receivers().sent(EffectKind.through(Notifications.CONNECTOR, "mail", Mail.class));
  }
}
