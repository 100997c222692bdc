package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction has one principal, so nobody else's write is undone with it unasked. */
class NamesTest extends OnPostgres {
  private static final String AS_BOT = "set local unpick.principal = 'bot'";
  private static final String AS_CLERK = "set local unpick.principal = 'clerk'";
  private static final String SALE = "update items set stock = 49 where id = 2";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          set local unpick.principal = 'bot'                 | set local unpick.principal = 'clerk'
          select set_config('unpick.principal', 'bot', true) | select set_config('unpick.principal', 'clerk', false)
          select                                             | set local unpick.principal = 'bot'
          set local unpick.principal = 'bot'                 | reset unpick.principal
          set local unpick.principal = 'bot'; savepoint a    | release a; set local unpick.principal = 'clerk'
          set local unpick.principal = 'bot'                 | savepoint a; set local unpick.principal = 'clerk'
          set local unpick.principal = 'bot~helper'          | set local unpick.principal = 'bot'
          """)
  void aWriteUnderASecondNameIsRefused(String first, String second) throws Exception {
    attach(ITEMS + "alter table items add at timestamptz");
    shop.as("pool", "begin", first, BAD_PRICE, second);

    assertThatThrownBy(() -> shop.as("pool", SALE)).hasMessageContaining("under another name");
  }

  @Test
  void aWriteThatIsRolledBackHoldsNoName_andNorDoesAnEarlierTransaction() throws Exception {
    attach(ITEMS);
    shop.as(
        "pool", "begin", "savepoint a", AS_BOT, SALE, "rollback to a", AS_CLERK, SALE, "commit");
    shop.as("pool", "begin", AS_CLERK, "select", AS_BOT, BAD_PRICE, AS_BOT, BAD_PRICE, "commit");

    shop.revoke("bot");

    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,49,bun)");
  }

  @Test
  void neitherARoleThatIsSetNorANameOutsideAPoolIsAPrincipal() throws Exception {
    attach(ITEMS + "create role seller; grant seller to clerk");
    shop.as("clerk", "begin", AS_BOT, BAD_PRICE, "set local role seller", AS_CLERK, SALE, "commit");

    shop.revoke("bot");
    shop.revoke("seller");

    assertThat(shop.rows("items")).containsExactly("(1,250.00,100,tea)", "(2,3.20,49,bun)");
    assertThat(shop.refusals()).isEmpty();
  }

  @Test
  void aPoolCanBeMadeToNameItsCaller() throws Exception {
    String url = server.newDatabase();
    shop = new Shop(url, ITEMS);
    install("shop", "--db", url, "--require-name");
    install("shop", "--db", url);

    assertThatThrownBy(() -> shop.as("pool", AS_BOT, BAD_PRICE)).hasMessageContaining("must name");
    shop.as("pool", "begin", AS_BOT, BAD_PRICE, "commit");
    shop.as("clerk", SALE);
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,49,bun)");

    install("shop", "--db", url, "--no-require-name");
    shop.as("pool", SALE);
  }

  /** A reset forgets the first name, so this is what an earlier release's journal has too. */
  @ParameterizedTest
  @ValueSource(strings = {AS_CLERK, "select"})
  void aTransactionThatHasTwoNamesIsUndoneOnlyOnAPersonsWord(String other) throws Exception {
    attach(ITEMS);
    shop.as("pool", "begin", other, SALE, "reset all", AS_BOT, BAD_PRICE, "commit");

    shop.revoke("bot");
    shop.restartAdapter();
    shop.settle();
    assertThat(shop.rows("items")).containsExactly("(1,250.00,100,tea)", "(2,3.20,49,bun)");
    assertThat(shop.refusals()).singleElement().asString().contains("several names", "bot");

    shop.sendRefused();
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,50,bun)");
  }

  @Test
  void soIsALargeOneThatTakesItsSecondNameLate() throws Exception {
    attach(ITEMS);
    String many = "insert into items select generate_series(3, 1000)";
    shop.as("pool", "begin", many, "reset all", AS_BOT, BAD_PRICE, "commit");

    shop.revoke("bot");
    assertThat(shop.rows("items")).hasSize(1000);

    shop.sendRefused();
    assertThat(shop.rows("items")).hasSize(2);
  }

  /** The capture itself runs when the statement has ended. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStatementThatChangesItsNameFromRowToRowIsRefused(int clerks) throws Exception {
    attach(ITEMS + "insert into items values (3)");
    String mixed =
        "update items set stock = 0 where set_config('unpick.principal', case id when "
            + clerks
            + " then 'clerk' else 'bot' end, true) <> ''";
    assertThatThrownBy(() -> shop.as("pool", mixed)).hasMessageContaining("under another name");
  }

  @Test
  void alsoIfThePoolIsNamedLater_andFunctionsAreNotPublic() throws Exception {
    String url = server.newDatabase();
    shop =
        new Shop(url, ITEMS + "alter default privileges revoke execute on functions from public");
    install("shop", "--db", url, "--no-pool", "pool");
    install("shop", "--db", url, "--pool", "clerk");
    shop.as("clerk", SALE);
    String mixed =
        "update items set stock = 0 where set_config('unpick.principal', note, true) <> ''";
    assertThatThrownBy(() -> shop.as("clerk", mixed)).hasMessageContaining("under another name");
  }
}
