package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.postgres.Sql;
import java.net.URI;
import java.sql.SQLException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A subscriber's inbox has each of its publisher's changes once. */
class SubscribersTest extends WithRules {
  @Timeout(180)
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "table bills                                     | false",
        "table bills, unpick.inbox, unpick.small_entries | false",
        "table bills, unpick.inbox, unpick.small_entries | true"
      })
  void aReplicatedBillIsRecordedOnce(String published, boolean copied) throws Exception {
    String blueUrl = server.newDatabase();
    try (var blue = new Shop(blueUrl, ShopSql.SCHEMA)) {
      open();
      shop.settle();
      URI address = URI.create(blueUrl.substring("jdbc:".length()));
      String name = address.getPath().substring(1);
      blue.admin.script("create publication move for " + published);
      String bill = "insert into bills values ('b', 'ann', null, 100)";
      if (copied) {
        blue.as("clerk", bill);
      }
      blue.admin.texts("select pg_create_logical_replication_slot(?, 'pgoutput')", name);
      shop.admin.script(
          "create subscription %s connection 'host=127.0.0.1 port=%d dbname=%1$s user=test' publication move with (create_slot = false, copy_data = %3$s)"
              .formatted(name, address.getPort(), copied));
      try {
        if (!copied) {
          blue.as("clerk", bill);
        }
        while (!hasCaughtUp(shop.admin)) {
          Thread.sleep(50);
        }
      } finally {
        shop.admin.script("drop subscription " + name);
      }
      assertThat(
              shop.admin.texts(
                  "select role from unpick.waiting where role is not null and rel ="
                      + " 'bills'::regclass"))
          .containsExactly(published.contains("unpick") ? "clerk" : "test");
    }
  }

  private static boolean hasCaughtUp(Sql green) throws SQLException {
    return green.number(
            "select count(*) from bills where not exists (select from pg_subscription_rel where"
                + " srsubstate not in ('r', 's'))")
        == 1;
  }
}
