package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Only the depot has drafted what the coordinator then loses. It is away until a repair with that
 * draft's epoch has begun to publish in the shop.
 */
final class LostDraftsTest {
  record Note(String key, String text) {}

  private record Book(Table table, Field<String> text, Endpoint<Note> note) {
    static Book of(String service) {
      Table table = Table.of(service, "notes");
      return new Book(
          table, table.text("text"), new Endpoint<>(service, "note", Note.class, "key"));
    }

    Service service(String name) {
      Handler<Note> handler =
          Handler.of(note, 1, (it, in) -> it.row(table, in.key).insert().set(text, in.text));
      return Service.named(name).tables(table).handler(handler.writes(table).calls()).build();
    }
  }

  private static final Book SHOP = Book.of("shop");
  private static final Book DEPOT = Book.of("depot");

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(SHOP.service("shop"), 1).add(DEPOT.service("depot"), 1),
          Settings.defaults("test"));
  private final Group coordinator = unpick.cluster().coordinator();
  private final Group shop = unpick.cluster().group(1);
  private final Group depot = unpick.cluster().group(2);
  private ActionId honest;

  @BeforeEach
  void write() {
    unpick.as("agent").call(SHOP.note, new Note("a", "bad"));
    honest = unpick.as("clerk").call(DEPOT.note, new Note("b", "good")).action();
    unpick.settle();
  }

  @Test
  void aLostDecisionOnAPlanIsNotCarriedOut() {
    RepairView plan = unpick.plan("agent");
    loseWhatTheDepotHasDrafted(
        new Control.Decide(unpick.author(), plan.id(), List.of(Ruling.Verdict.cancel(honest))));

    assertOnlyItIsDone(unpick.order(new Control.Apply(unpick.author(), plan.id(), null)));
  }

  @Test
  void norIsALostPlanInPlaceOfItsNamesake() {
    var all = List.of(new Ruling.Revoke("clerk", 0, Long.MAX_VALUE));
    loseWhatTheDepotHasDrafted(new Control.Revoke(unpick.author(), all, false));

    assertOnlyItIsDone(unpick.startRevoking("agent"));
  }

  private void loseWhatTheDepotHasDrafted(Control order) {
    Group.Point point = coordinator.point();
    shop.stop(0);
    unpick.order(order);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    depot.stop(0);
    unpick.cluster().network().dropAll();
    coordinator.goBackTo(point); // Unannounced, so it takes orders before it has heard the depot.
    coordinator.start();
    shop.start();
  }

  private void assertOnlyItIsDone(RepairView repair) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    assertThat(unpick.exists(SHOP.table, "a")).as("undone in the outage").isFalse();
    depot.start();
    unpick.finish(repair);
    assertThat(unpick.exists(SHOP.table, "a")).isFalse();
    assertThat(unpick.get(DEPOT.text, "b")).isEqualTo("good");
  }
}
