package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.cli.mirror.TestPostgres;
import dev.unpick.postgres.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import picocli.CommandLine;

/** One server for a test class, and a database for each test. */
@SuppressWarnings("NullAway.Init") // Each test attaches its shop first.
abstract class OnPostgres {
  static final String ITEMS =
      """
      create table items (id int primary key, price numeric(8, 2), stock int, note text);
      insert into items values (1, 2.50, 100, 'tea'), (2, 3.20, 50, 'bun');
      """;

  static final String BAD_PRICE = "update items set price = 250 where id = 1";

  static TestPostgres server;
  Shop shop;

  @BeforeAll
  static void startServer() throws Exception {
    server = new TestPostgres("-c wal_level=logical");
    try (var connection = DriverManager.getConnection(server.newDatabase())) {
      new Sql(connection)
          .script("create user bot; create user clerk; create user pool; create user \"odd one\"");
    }
  }

  @AfterAll
  static void removeServer() throws Exception {
    if (server != null) {
      server.remove();
    }
  }

  void attach(String schema) throws Exception {
    shop = new Shop(server.newDatabase(), schema);
  }

  static void install(String... arguments) {
    assertThat(new CommandLine(new AttachCommand.Install()).execute(arguments)).isZero();
  }

  /** Whatever a test has done, the oracle must agree with the engine. */
  @AfterEach
  void closeShop() throws SQLException {
    if (shop != null) {
      shop.close();
      shop.unpick.repairs().stream()
          .filter(it -> it.doneMicros() != 0)
          .limit(1)
          .forEach(
              it -> assertThat(Shop.verify(shop.copy(), it.id(), List.of()).examples()).isEmpty());
    }
  }
}
