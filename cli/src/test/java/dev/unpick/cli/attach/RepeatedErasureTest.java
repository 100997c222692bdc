package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.Group;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order to erase meets a restore of Unpick, or a new installation in the database. */
final class RepeatedErasureTest extends OnPostgres {
  private static final String SIGN_UP = "insert into customers values ('zelda', 'new')";

  private List<Group.Point> backup = List.of();

  @BeforeEach
  void open() throws Exception {
    attach(
        """
        create table customers (mail text primary key, street text);
        create table carts (id int primary key, mail text references customers on delete cascade, note text);
        create table lines (id int primary key, cart int references carts on delete cascade, note text)
        """);
    shop.as(
        "clerk",
        "insert into customers values ('zelda', 'secret'), ('bob', 'other')",
        "insert into carts values (1, 'zelda', 'secret cart'), (2, 'bob', 'other cart')",
        "insert into lines values (1, 1, 'secret line'), (2, 2, 'other line')");
    shop.settle();
    backup = shop.unpick.cluster().groups().stream().map(Group::point).toList();
  }

  private long order() {
    long id = shop.unpick.startErasing(List.of("shop.customers"), "zelda").id();
    shop.unpick.advance(Duration.ofSeconds(3));
    return id;
  }

  private long erase() throws SQLException {
    long id = order();
    shop.settle();
    return id;
  }

  /** The coordinator keeps the order, and has it repeated. */
  private void restore() {
    for (Group group : shop.unpick.cluster().partitions()) {
      group.resumeFrom(backup.get(group.number()));
      group.start();
    }
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
  }

  private void installAnew() throws Exception {
    Installation.remove(shop.own());
    shop.sync(Sync.detaching());
    Installation.install(shop.own(), "shop", List.of("pool"), List.of());
    follow();
  }

  private void follow() throws SQLException {
    shop.restartAdapter();
    shop.settle();
  }

  private String history() {
    return Json.write(shop.inspect().exportHistory("shop", TimeRange.ALL, Paging.first(100)));
  }

  @Test
  void aRestoreAfterTheOrdersDateErasesTheSameRows_andNoNewOnes() throws Exception {
    erase();
    shop.as("clerk", SIGN_UP);
    shop.admin.run("update unpick.erasures set until = 0");
    follow();
    restore();
    follow();

    assertThat(shop.rows("customers")).contains("(zelda,new)");
    assertThat(history()).doesNotContain("secret").contains("new");
  }

  @Test
  void theRowsNamesGoOnceTheCoordinatorHasForgottenTheKeys() throws Exception {
    long id = erase();
    shop.admin.run("update unpick.erasures set until = 0");
    follow();
    assertThat(shop.rows("unpick.erased")).hasSize(3);

    shop.unpick.advanceTo(shop.unpick.erasure(id).goneMicros());
    follow();
    assertThat(shop.rows("unpick.erased")).isEmpty();
    assertThat(shop.rows("unpick.erasures")).hasSize(1);
  }

  @Test
  void aNewInstallationDeletesNothingForAnOrderThatARestoreRepeats() throws Exception {
    long id = erase();
    shop.as("clerk", SIGN_UP);
    restore();
    installAnew();

    assertThat(shop.rows("customers")).contains("(zelda,new)");
    assertThat(shop.unpick.erasure(id).refused()).singleElement().asString().contains("again");
    assertThat(history()).doesNotContain("secret").contains("other");
  }

  @Test
  void norForOneThatTheLastHadCarriedOutAndNotReported() throws Exception {
    order();
    shop.requests =
        sync -> {
          assertThat(sync.erased()).as("Killed").isNull();
          return sync;
        };
    assertThatThrownBy(shop::feed).hasMessageContaining("Killed");
    shop.requests = sync -> sync;
    shop.as("clerk", SIGN_UP);
    installAnew();

    assertThat(shop.rows("customers")).contains("(zelda,new)");
  }

  @Test
  void butItCarriesOutOneThatNoAdapterWasGiven() throws Exception {
    long id = order();
    shop.sync(Sync.asking(Installation.require(shop.admin, "shop").journal()));
    installAnew();

    assertThat(shop.unpick.erasure(id).refused()).isEmpty();
    assertThat(shop.rows("customers")).containsExactly("(bob,other)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"select", "delete from lines", "delete from carts", "delete from customers"})
  void whatAnEarlierInstallationHasRecordedIsErasedToo(String last) throws Exception {
    shop.as("clerk", last);
    shop.settle();
    installAnew();
    long id = erase();
    assertThat(history()).doesNotContain("secret").contains("other line");

    shop.unpick.advanceTo(shop.unpick.erasure(id).goneMicros());
    assertThat(shop.unpick.erasure(id).state()).isEqualTo(Erasure.State.GONE);
    assertThat(shop.unpick.placesOf("zelda")).isEmpty();
  }

  @Test
  void aRestoredPartitionShowsNoRowsUntilItsAdapterHasNamedTheErasedOnes() throws Exception {
    erase();
    restore();
    var cell = new CellName("shop", "customers", "zelda", "street");
    assertThatThrownBy(() -> shop.inspect().history(cell, Paging.first(100)))
        .hasMessageContaining("until its adapter");
    assertThatThrownBy(this::history).hasMessageContaining("until its adapter");

    follow();
    assertThat(history()).doesNotContain("secret").contains("other cart");
  }
}
