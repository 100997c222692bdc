package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a table with no key, only an insert is undone, and only while its row is sure to be there. */
class CopiesTest extends OnPostgres {
  private static final String CHARGES = "create table charges (cents int, state text);";
  private static final String CHARGE = "insert into charges values (500, 'new');";
  private static final String BILL = "update charges set state = 'billed';";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          update charges set cents = 1           | update charges set cents = 1, state = 'saved'
          delete from charges                    | insert into charges values (500, 'new')
          insert into charges values (500, 'new') | update charges set state = 'billed'
          insert into charges values (500, 'new') | delete from charges
          """)
  void allElseIsRefused_andIsPutRightByHand(String wrong, String later) throws Exception {
    attach(CHARGES + CHARGE);
    shop.as("bot", wrong);
    shop.as("clerk", later);
    List<String> before = shop.rows("charges");

    shop.revoke("bot");
    assertThat(shop.rows("charges")).isEqualTo(before);
    assertThat(shop.refusals()).singleElement().asString().contains("no primary key");

    shop.as("clerk", "delete from charges;" + CHARGE);
    shop.decide("leave", shop.asked("refused").getFirst(), "");
    assertThat(shop.rows("charges")).containsExactly("(500,new)");
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void anInsertGoesAndComesBack_whateverWasDoneToEqualRowsBefore() throws Exception {
    attach(CHARGES + CHARGE.repeat(3));
    shop.as("clerk", BILL, CHARGE);
    shop.as("bot", CHARGE.repeat(2));
    shop.revoke("bot");
    assertThat(shop.rows("charges")).hasSize(4);

    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.rows("charges")).hasSize(6);
  }

  @Test
  void workOnSoundCopiesIsNotAsked() throws Exception {
    attach(CHARGES + CHARGE.repeat(2));
    shop.as("clerk", CHARGE);
    shop.as("bot", CHARGE);
    shop.revoke("bot");
    shop.as("clerk", "begin;" + CHARGE + BILL + "commit");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.rows("charges")).hasSize(4);
  }

  @Test
  void oneWrongCopyAmongOldOnesRaisesOneDecision() throws Exception {
    attach(CHARGES + CHARGE.repeat(10));
    shop.as("bot", CHARGE);
    for (int billed = 0; billed < 3; billed++) {
      shop.as(
          "clerk",
          "update charges set state = 'billed'"
              + " where ctid = (select min(ctid) from charges where state = 'new')");
    }
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.refusals()).hasSize(1);
  }

  @Test
  void aTransactionThatUpdatedOneCanStillBeRecast() throws Exception {
    attach(ITEMS + CHARGES + CHARGE);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", BILL + "update items set price = 250, note = 'a' where id = 1");
    shop.revoke("bot");

    shop.decide("replace", shop.asked("wrong-row").getFirst(), "{\"as\": \"changes\"}");

    assertThat(shop.rows("items")).contains("(1,2.50,100,a)");
    assertThat(shop.rows("charges")).containsExactly("(500,billed)");
  }

  @Test
  void anUpdateOfARowThatANewerForeignKeyRefersToIsRefusedToo() throws Exception {
    attach(ITEMS.replace("primary key", "unique"));
    shop.as("bot", BAD_PRICE);
    shop.settle();
    shop.admin.script("create table lines (item int references items (id))");
    shop.as("clerk", "insert into lines values (1)");
    shop.revoke("bot");
    assertThat(shop.refusals()).singleElement().asString().contains("no primary key");
  }
}
