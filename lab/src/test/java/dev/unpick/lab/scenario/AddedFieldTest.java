package dev.unpick.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A table gains a field, which is filled in on every row that exists. A repair brings back more.
 */
final class AddedFieldTest {
  record Name(String name) {}

  private static final Endpoint<Name> TIDY = new Endpoint<>("crm", "tidy", Name.class, "name");
  private static final Endpoint<Name> ENROL = new Endpoint<>("crm", "enrol", Name.class, "name");

  private final Table customer = Table.of("crm", "customer");
  private final Field<Long> orders = customer.integer("orders");
  private final TestCluster unpick = TestCluster.of(crm(customer));
  private final Actor ann = unpick.as("ann");
  private final Actor agent = unpick.as("agent");

  private Service crm(Table table) {
    Field<Long> ordered = orders(table);
    return Service.named("crm")
        .tables(table)
        .handler(Handler.of(TIDY, 1, (context, in) -> tidy(context, ordered, in)))
        .handler(Handler.of(ENROL, 1, (context, in) -> enrol(context, ordered, in)))
        .build();
  }

  @SuppressWarnings("unchecked") // Both releases declare it as an integer.
  private static Field<Long> orders(Table table) {
    return (Field<Long>) table.field("orders").orElseThrow();
  }

  private static void tidy(Context context, Field<Long> orders, Name in) {
    if (context.row(orders.table(), in.name).get(orders) == 0) {
      context.row(orders.table(), in.name).delete();
    }
  }

  private static void enrol(Context context, Field<Long> orders, Name in) {
    if (context.row(orders.table(), in.name).get(orders) > 0) {
      context.row(orders.table(), in.name + "/branch").insert().set(orders, 0L);
    }
  }

  private Field<String> addRegion() {
    Table wider = Table.of("crm", "customer");
    var _ = wider.integer("orders");
    Field<String> region = wider.text("region");
    unpick.deploy(crm(wider));
    ann.set(region, "cy", "north");
    return region;
  }

  private List<ActionId> asked() {
    return unpick.decisions().stream().map(Decision::action).toList();
  }

  @BeforeEach
  void enterCustomers() {
    ann.insert(customer, "bob", Map.of("orders", 3));
    ann.insert(customer, "cy", Map.of("orders", 1));
  }

  @AfterEach
  void askTheOracle() {
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    var report = Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check();
    assertThat(report.errors()).as("%s", report).isZero();
  }

  @Test
  void theRowComesBackAndStaysOnTheListUntilSomebodyHasSeenToIt() {
    ActionId delete = agent.delete(customer, "bob").action();
    Field<String> region = addRegion();

    unpick.revoke("agent");

    assertThat(unpick.get(orders, "bob")).isEqualTo(3);
    assertThat(asked()).containsExactly(delete);
    Decision decision = unpick.decisions().getFirst();
    assertThat(decision.doubt().subject()).isEqualTo("crm.customer.region");
    assertThat(decision.doubt().detail()).contains("bob");

    ann.set(region, "bob", "south");
    unpick.decide(decision.keep());
    assertThat(asked()).isEmpty();
    assertThat(unpick.status(delete)).contains(Status.UNDONE);
    assertThat(unpick.get(orders, "bob")).isEqualTo(3);
    assertThat(unpick.get(region, "bob")).isEqualTo("south");
  }

  @Test
  void soDoRowsThatAReplayNoLongerDeletesOrNewlyCreates() {
    agent.set(orders, "bob", 0L);
    ActionId enrol = ann.call(ENROL, new Name("bob")).action();
    ActionId tidy = ann.call(TIDY, new Name("bob")).action();
    addRegion();

    unpick.revoke("agent");

    assertThat(asked()).containsExactly(enrol, tidy);
    unpick.decide(unpick.decisions().stream().map(Decision::keep).toArray(Ruling.Verdict[]::new));
    assertThat(asked()).isEmpty();
    assertThat(unpick.get(orders, "bob")).isEqualTo(3);
    assertThat(unpick.exists(customer, "bob/branch")).isTrue();
  }

  @Test
  void aFieldThatCameWhileThePlanWasOpenCountsToo() {
    ActionId delete = agent.delete(customer, "bob").action();
    RepairView plan = unpick.plan("agent");
    addRegion();

    unpick.apply(plan);

    assertThat(asked()).containsExactly(delete);
  }

  @Test
  void reinstatingTheAgentEndsTheQuestion() {
    agent.delete(customer, "bob");
    addRegion();
    unpick.revoke("agent");
    assertThat(asked()).hasSize(1);

    unpick.reinstate("agent");

    assertThat(asked()).isEmpty();
    assertThat(unpick.exists(customer, "bob")).isFalse();
  }

  @Test
  void rowsThatDoNotComeBackOrWentAfterTheFieldCameAreNotAskedAbout() {
    agent.insert(customer, "scratch", Map.of());
    agent.delete(customer, "scratch");
    addRegion();
    agent.delete(customer, "cy");

    unpick.revoke("agent");

    assertThat(asked()).isEmpty();
    assertThat(unpick.exists(customer, "cy")).isTrue();
  }
}
