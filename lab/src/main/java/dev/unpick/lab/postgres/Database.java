package dev.unpick.lab.postgres;

import dev.unpick.lab.tidewell.Firm;
import java.io.IOException;
import java.sql.SQLException;

/** Tidewell's rows on the servers, and the check that they hold what was acknowledged. */
final class Database {
  private static final String TOTALS =
      """
      select (select count(*) from audit) || ' audit rows, counters at '
        || (select sum(scans) from parcels) + (select sum(available) from products)
           + (select sum(unbilled) from accounts)
      """;

  private final Servers servers;
  private long counters;

  Database(Servers servers, Firm.Size size) throws IOException, SQLException {
    this.servers = servers;
    servers.execute(Servers.PRIMARY, Servers.resource("schema.sql"));
    servers.execute(
        Servers.PRIMARY,
        """
        insert into parcels select 'parcel-' || n, 'DO' || 100000000 + n from generate_series(0, %1$d - 1) n;
        insert into orders select 'standing-' || n, 'trade-' || n, n %% 300 || ' Harbour Road',
          'zone-' || n %% 500, 'open' from generate_series(0, %2$d - 1) n;
        insert into lines select 'standing-' || n, line, 'sku-' || n %% %3$d, 4.95, 1
          from generate_series(0, %2$d - 1) n, generate_series(1, %5$d) line;
        insert into products select 'sku-' || n, 'Article sku-' || n, 4.95 from generate_series(0, %3$d - 1) n;
        insert into accounts select 'trade-' || n, 'trade-' || n || '@customers.example', 100000000
          from generate_series(0, %4$d - 1) n
        """
            .formatted(
                size.parcels(),
                size.standingOrders(),
                size.products(),
                size.accounts(),
                Request.LINES_PER_ORDER));
  }

  /**
   * Gives the next trial the best start: no audit rows, no dead rows, no checkpoint due and no
   * standby behind.
   */
  void refresh() throws SQLException, InterruptedException {
    servers.execute(Servers.PRIMARY, "truncate audit");
    servers.execute(Servers.PRIMARY, "vacuum analyze parcels, orders, lines, products, accounts");
    for (int server = 0; server < Servers.COUNT; server++) {
      servers.execute(server, "checkpoint");
      servers.awaitReplay();
    }
  }

  /** Fails unless every server shows these writes, made since the last refresh, exactly once. */
  void check(long writes, long added) throws SQLException, InterruptedException {
    counters += added;
    String expected = writes + " audit rows, counters at " + counters;
    servers.awaitReplay();
    for (int server = 0; server < Servers.COUNT; server++) {
      String found = servers.ask(server, TOTALS);
      if (!found.equals(expected)) {
        throw new IllegalStateException(
            "PostgreSQL server " + server + " has " + found + ", and should have " + expected);
      }
    }
  }
}
