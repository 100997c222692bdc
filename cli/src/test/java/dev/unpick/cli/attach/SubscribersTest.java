package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.postgres.Sql;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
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
        "table bills; table unpick.inbox, unpick.small_entries | false",
        "table bills, unpick.inbox, unpick.small_entries | true"
      })
  void aReplicatedBillIsRecordedOnce(String published, boolean copied) throws Exception {
    String blueUrl = server.newDatabase();
    try (var blue = new Shop(blueUrl, ShopSql.SCHEMA)) {
      open();
      shop.settle();
      URI address = URI.create(blueUrl.substring("jdbc:".length()));
      String name = address.getPath().substring(1);
      List<String> shares = List.of(published.split(";", -1));
      for (int share = 0; share < shares.size(); share++) {
        blue.admin.script("create publication move%d for %s".formatted(share, shares.get(share)));
      }
      String bill = "insert into bills values ('b', 'ann', null, 100)";
      if (copied) {
        blue.as("clerk", bill);
      }
      for (int share = 0; share < shares.size(); share++) {
        blue.admin.texts(
            "select pg_create_logical_replication_slot(?, 'pgoutput')", name + "_" + share);
        shop.admin.script(
            "create subscription %s_%d connection 'host=127.0.0.1 port=%d dbname=%1$s user=test' publication move%2$d with (create_slot = false, copy_data = %4$s)"
                .formatted(name, share, address.getPort(), copied));
      }
      try {
        if (!copied) {
          blue.as("clerk", bill);
        }
        while (!hasCaughtUp(shop.admin)) {
          Thread.sleep(50);
        }
      } finally {
        for (int share = 0; share < shares.size(); share++) {
          shop.admin.script("drop subscription " + name + "_" + share);
        }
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
            "select count(*) from bills where (exists (select from unpick.waiting where role ="
                + " 'clerk') or not exists (select from pg_subscription_rel where srrelid ="
                + " 'unpick.inbox'::regclass)) and not exists (select from pg_subscription_rel"
                + " where srsubstate not in ('r', 's'))")
        == 1;
  }
}
