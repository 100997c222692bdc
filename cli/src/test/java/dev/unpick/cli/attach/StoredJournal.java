package dev.unpick.cli.attach;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.lab.postgres.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes a dump for {@link StoredRulesTest} into the file that is its argument. */
final class StoredJournal extends WithRules {
  static void main(String[] arguments) throws Exception {
    startServer();
    try {
      var story = new StoredJournal();
      story.tell();
      Files.write(Path.of(arguments[0]), story.dump());
      story.shop.close();
    } finally {
      removeServer();
    }
  }

  private void tell() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    for (String customer : List.of("ann", "secret")) {
      orderAndBill(customer, "tea", "jam");
    }
    run("thief", ShopSql.oneMore("ann"));
    shop.revoke("thief");
    shop.unpick.startErasing(List.of("shop.orders", "shop.lines:ord", "shop.bills"), "secret");
    shop.settle();

    shop.as("bot", ShopSql.triplePrice("jam"));
    orderAndBill("bob", "tea", "jam");
    shop.as("bot", "update orders set address = repeat('Far ', 2000) where id = 'bob'");
  }

  /** Without what only psql, or only a later server, understands. */
  private List<String> dump() throws Exception {
    String url = shop.admin.connection().getMetaData().getURL();
    String database = url.replaceAll("^jdbc:|\\?.*", "");
    Process dump =
        Programs.find()
            .orElseThrow()
            .command("pg_dump", "--inserts", "--no-owner", "--no-privileges", "-Utest", database)
            .start();
    List<String> lines = dump.inputReader().readAllLines();
    if (dump.waitFor() != 0) {
      throw new IllegalStateException(String.join("\n", lines));
    }
    return lines.stream()
        .filter(line -> !line.matches("|--.*|\\\\(un)?restrict .*|SET transaction_timeout.*"))
        .toList();
  }
}
