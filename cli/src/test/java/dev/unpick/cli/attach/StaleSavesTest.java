package dev.unpick.cli.attach;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.Settings;
import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that brings back a value which the database held wrongly awaits a decision. */
class StaleSavesTest extends OnPostgres {
  @ParameterizedTest
  @ValueSource(ints = {12, 150})
  void oneAnswerSettlesAChainOfLaterWritesToACell(int writes) throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set stock = 1000 where id = 1");
    for (int sold = 1; sold <= writes; sold++) {
      shop.as("clerk", "update items set stock = %d where id = 1".formatted(1000 + sold));
    }
    shop.revoke("bot");
    DecisionGroup group = shop.inspect().decisionGroups(DecisionFilter.OPEN).getFirst();
    assertThat(group.count()).isEqualTo(1);
    var order =
        DecisionOrder.ofGroup("replace", "test", group.id())
            .asSeen(group.seen())
            .withInput(Json.read("{\"as\": \"adds\"}", ObjectNode.class));
    long plan = requireNonNull(shop.inspect().decide(order.cascading()).repair());
    shop.as("clerk", "update items set stock = 7 where id = 2");
    shop.unpick.await(shop.inspect().summary(plan).repair(), RepairView.State.PLANNED);
    assertThat(shop.inspect().summary(plan).verdicts()).isEqualTo(writes);
    shop.order(new Control.Apply(shop.unpick.author(), plan, null));
    assertThat(shop.admin.texts("select stock from items order by id"))
        .containsExactly("" + (100 + writes), "7");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  private static final String SALE = "update items set stock = stock - 1 where id = 1";

  @ParameterizedTest
  @ValueSource(strings = {"250", "stock + 150"})
  void itMayHaveComeOfAddsToAWrongValue(String wrong) throws Exception {
    attach(ITEMS);
    shop.as("bot", stock(wrong));
    shop.as("clerk", SALE, SALE, stock("20"), SALE, SALE);
    shop.revoke("bot");

    assertThat(askedAfter(SALE, SALE, stock("19"), stock("17"))).isZero();
    assertThat(askedAfter(stock("249"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"select", "commit"})
  void orOfAnUndoneInsert(String between) throws Exception {
    attach(ITEMS);
    for (int stock : List.of(250, 300)) {
      shop.as(
          "bot",
          "begin",
          "delete from items where id = 1",
          between,
          "insert into items values (1, 2.50, %d, 'tea')".formatted(stock),
          "commit");
    }
    shop.revoke("bot");

    assertThat(askedAfter("update items set note = 'chai'", "update items set note = 'tea'"))
        .isZero();
    assertThat(askedAfter(stock("250"))).isOne();
  }

  private static String stock(String value) {
    return "update items set stock = " + value + " where id = 1";
  }

  private int askedAfter(String... statements) throws Exception {
    int before = shop.asked("wrong-row").size();
    shop.as("clerk", statements);
    shop.settle();
    return shop.asked("wrong-row").size() - before;
  }

  @Test
  void whatIsKeptForThisExpiresWithTheHistory() throws Exception {
    attach(ITEMS);
    shop.as("bot", stock("stock + 150"));
    shop.revoke("bot");
    shop.unpick.questions().forEach(shop.unpick::close);
    Character[] dated = {
      Tables.Attached.ADDED_VALUES,
      Tables.Attached.CONFIRMED_UNDOS,
      Tables.Attached.UNDONE_ROWS,
      Tables.Attached.UNDONE_SPANS,
      Tables.Attached.UNDONE_VALUES
    };
    assertThat(tags()).contains(dated);

    for (int day = 0; day < Settings.defaults("test").retention().toDays() + 3; day++) {
      shop.unpick.advance(Duration.ofDays(1));
      shop.unpick.as("ann").insert(Shop.RATES, "day" + day, Map.of());
      shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    }

    assertThat(tags()).doesNotContain(dated);
  }

  private List<Character> tags() {
    return shop
        .unpick
        .cluster()
        .group(1)
        .store()
        .scan(Spaces.ATTACHED, new byte[0], null, Quota.page(100))
        .stream()
        .map(entry -> (char) entry.key()[0])
        .toList();
  }

  @Test
  void aNumberThatWasRecastAsAnAddWasWrongToo() throws Exception {
    attach(ITEMS);
    shop.as("bot", stock("250"));
    shop.as("clerk", stock("249"), stock("248"), stock("247"));
    shop.revoke("bot");
    for (int sale = 0; sale < 3; sale++) {
      shop.decide("replace", shop.asked("wrong-row").getFirst(), "{\"as\": \"adds\"}");
    }
    assertThat(askedAfter(stock("249"))).isOne();
  }
}
