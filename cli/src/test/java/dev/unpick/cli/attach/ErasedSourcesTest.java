package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.testsupport.KnownBug;
import dev.unpick.verify.DatabaseCheck;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules copy from and to rows that are erased, and whose keys other guests take. */
final class ErasedSourcesTest extends WithRules {
  private static final String BOOK =
      "insert into bookings select id, '%s', pence, '%s' from rooms where id = 1";

  @BeforeEach
  void openHotel() throws Exception {
    open(
        """
        create table rooms (id int primary key, pence int not null);
        create table guests (id text primary key);
        create table bookings (room int primary key references rooms, guest text references guests on delete cascade, pence int, wish text);
        create table bills (id text primary key, customer text not null, room int references bookings, pence bigint not null);
        insert into rooms values (1, 100); insert into guests values ('ann'), ('bob')
        """,
        """
        derive:
          bookings.pence: rooms.pence
          bills.pence: bookings.pence
        send:
          bills: {to: billing.bill, input: {customer: customer, order: id, pence: pence}}
        """);
  }

  private long eraseAnn() throws SQLException {
    long id = shop.unpick.startErasing(List.of("shop.guests"), "ann").id();
    shop.settle();
    return id;
  }

  private void assertNothingIsLeft(long erasure) {
    shop.unpick.questions().forEach(shop.unpick::close);
    shop.unpick.advance(Duration.ofMinutes(1));
    shop.unpick.advanceTo(shop.unpick.erasure(erasure).goneMicros());
    assertThat(shop.unpick.placesOf("secret")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepairReachesWhatIsCopiedFromTheRowThatHasTakenHerKey(boolean undoneForATime)
      throws Exception {
    shop.as("clerk", BOOK.formatted("ann", "secret"), "delete from bookings");
    shop.as("bot", "update rooms set pence = 300");
    run("desk", BOOK.formatted("bob", "quiet"));
    long id = eraseAnn();
    if (undoneForATime) {
      shop.revoke("desk");
      shop.order(new Control.Reinstate(shop.unpick.author(), "desk", true));
    }
    shop.as("clerk", "insert into bills select 'b1', guest, room, pence from bookings");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("bob", 300L));

    shop.revoke("bot");
    keepAll();
    assertThat(shop.rows("bills")).containsExactly("(b1,bob,1,100)");
    assertThat(paid()).isEqualTo(Map.of("bob", 100L));
    assertNothingIsLeft(id);
  }

  /** The desk's work is undone. Bob books at a wrong price, before the erasure or after it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "desk:book erase desk:cancel clerk:book revoke",
        "desk:book erase revoke clerk:book notes:wish revokeNotes",
        "clerk:book desk:cancel erase revoke",
        "clerk:book desk:cancel desk:book erase revoke"
      })
  void soItDoesHoweverOftenTheKeyHasChangedHands(String story) throws Exception {
    shop.as("clerk", BOOK.formatted("ann", "secret"), "delete from bookings");
    shop.as("bot", "update rooms set pence = 300");
    for (String step : story.split(" ", -1)) {
      switch (step) {
        case "erase" -> eraseAnn();
        case "revoke" -> shop.revoke("desk");
        case "revokeNotes" -> shop.revoke("notes");
        case "notes:wish" -> run("notes", "update bookings set wish = 'loud'");
        case "desk:cancel" -> run("desk", "delete from bookings");
        default -> run(step.replace(":book", ""), BOOK.formatted("bob", "quiet"));
      }
      shop.settle();
    }
    shop.as("clerk", "insert into bills select 'b1', guest, room, pence from bookings");
    shop.revoke("bot");
    assertThat(shop.rows("bills")).containsExactly("(b1,bob,1,100)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bot", "desk"})
  void herValuesDoNotComeBackWhenThatRowAndHerDeleteAreUndone(String booker) throws Exception {
    shop.as("clerk", BOOK.formatted("ann", "secret"));
    shop.as("bot", "delete from bookings");
    run(booker, BOOK.formatted("bob", "quiet"));
    long id = eraseAnn();
    shop.revoke(booker);
    if (!booker.equals("bot")) {
      shop.revoke("bot");
    }
    assertThat(shop.rows("bookings")).isEmpty();
    var copy = shop.copy();
    long last = shop.unpick.repairs().getFirst().id();
    assertThat(Shop.verify(copy, last, List.of(DatabaseCheck.of(copy, shop.own()))).examples())
        .isEmpty();
    assertNothingIsLeft(id);
  }

  @Test
  void aRepairReachesWhatIsCopiedFromARowThatAnUndoHasPutBackUnderHerKey() throws Exception {
    shop.as("bot", "update rooms set pence = 300");
    shop.as("clerk", BOOK.formatted("bob", "quiet"));
    run("desk", "delete from bookings; " + BOOK.formatted("ann", "secret"));
    shop.revoke("desk");
    eraseAnn();
    shop.as("clerk", "insert into bills select 'b1', guest, room, pence from bookings");
    shop.revoke("bot");
    List<String> bills = shop.rows("bills");
    KnownBug.stillBreaks(() -> assertThat(bills).containsExactly("(b1,bob,1,100)"));
  }

  @Test
  void norDoesAColumnThatWasDroppedKeepThem() throws Exception {
    shop.as("clerk", BOOK.formatted("ann", "secret"));
    shop.admin.script("alter table bookings drop wish");
    shop.as("clerk", "delete from bookings", "insert into bookings values (1, 'bob', 100)");
    assertNothingIsLeft(eraseAnn());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatARepairDerivesForHerRowIsNotKept(boolean repairFirst) throws Exception {
    shop.as("clerk", "insert into rooms values (2, 777), (3, 888)");
    shop.as("bot", "update rooms set pence = 300");
    shop.as(
        "clerk",
        "insert into bookings select id, (array['ann', 'bob'])[id - 1], pence from rooms where id >"
            + " 1");
    if (repairFirst) {
      shop.revoke("bot");
    }
    eraseAnn();
    if (!repairFirst) {
      shop.revoke("bot");
    }
    assertThat(shop.admin.texts("select derived from unpick.rulings where derived is not null"))
        .singleElement()
        .asString()
        .contains("\"888\"")
        .doesNotContain("\"777\"");
    assertThat(shop.faults()).isEmpty();
  }
}
