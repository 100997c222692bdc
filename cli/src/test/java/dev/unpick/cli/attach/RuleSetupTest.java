package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Rules are checked against the tables, and outlast changes to them. */
final class RuleSetupTest extends WithRules {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `derive: {lines.pence: items.price}` | items has no column price. It has: sku, pence
          `derive: {line.pence: items.pence}` | There is no table line
          `derive: {pence: items.pence}` | TABLE.COLUMN
          `derive: {lines.n: items.pence}` | primary key
          `derive: {lines.sku: lines.note}` | foreign key
          `derive: {lines.pence: items.pence / 2}` | A division is not exact
          `derive: {lines.pence: items.pence +}` | is no SQL expression
          `derive: {lines.pence: "items.pence; drop table items"}` | is no SQL expression
          `derive: {lines.pence: "'unclosed"}` | is no SQL expression
          `derive: {lines.pence: abs(items.pence)}` | It cannot have abs
          `derive: {lines.pence: 1e999999999 * qty}` | all of its digits
          `derive: {lines.pence: 5}` | It reads no column
          `derive: {lines.pence: lines.note}` | Only integers and numerics
          `derive: {lines.note: items.pence}` | Its type is text
          `derive: {odd.weight: odd.n * 2}` | double precision
          `derive: {odd.n: odd.twice}` | is generated
          `derive: {odd.n: items.pence}` | 2 foreign keys
          `derive: {keyless.n: keyless.m}` | it has no primary key
          `derive: {bills.pence: items.pence}` | No foreign key joins bills and items
          `derive: {orders.total: lines.pence}` | must be inside a sum
          `derive: {lines.pence: sum(items.pence)}` | A sum must name
          `derive: {orders.total: sum(sum(lines.qty))}` | inside another
          `derive: {orders.total: sum(distinct lines.qty)}` | It cannot have
          `derive: {orders.total: sum(lines.qty) filter (where true)}` | It cannot have
          `derive: {orders.total: sum(bills.pence)}` | Create an index on bills (ord)
          `derive: {lines.qty: pence, lines.pence: qty}` | depends on itself
          `derive: {lines.pence: }` | derive
          `derives: {}` | derives is not a setting
          `send: {bills: {to: billing.bil, input: {}}}` | may call: [billing.bill]
          `send: {bills: {to: billing.bill, input: {customer: customer}}}` | billing.bill needs order
          `send: {bills: {to: billing.bill, input: {who: customer}}}` | takes no who
          `send: {bills: {to: billing.bill, input: {customer: id, order: ord, pence: id}}}` | pence is of the type integer
          `send: {bills: {input: {}}}` | to
          `# nothing` | To have no rules
          """)
  void aMistakenRuleGetsAMessageThatNamesTheCause(String rules, String cause) throws Exception {
    open(
        ShopSql.SCHEMA
            + """
            create table keyless (n int, m int);
            create table odd (id int primary key, n int, weight float8, twice int generated always as (n * 2) stored,
              a text references items, b text references items)
            """,
        "{}");
    assertThatThrownBy(() -> compile(rules))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table lines rename qty to quantity",
        "alter table bills drop customer cascade",
        "alter table bills alter pence type text",
        "alter table bills rename to invoices",
        "alter table bills set unlogged",
        "alter table bills drop constraint bills_pkey",
        "drop table bills"
      })
  void aMigrationThatWouldEndARuleIsRefused_untilTheRuleIsGone(String migration) throws Exception {
    open();
    assertThatThrownBy(() -> shop.admin.script(migration))
        .hasMessageContaining("The rules of Unpick need");
    install("{}");
    shop.admin.script(migration);
  }

  @Test
  void aColumnThatHasGainedPlacesIsRoundedToThose() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, "derive: {lines.pence: items.pence * 0.125}");
    run("web", order("a", "jam"));
    shop.admin.script("alter table lines alter pence type numeric(12, 2)");
    shop.as("bot", BAD_TEA);
    run(
        "web",
        "insert into lines select 'a', 1, sku, 1, pence * 0.125 from items where sku = 'tea'");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select pence from lines order by n"))
        .containsExactly("50.00", "12.50");
  }

  @Test
  void checkTriesAFileBeforeAndAfterTheInstallation(@TempDir Path folder) throws Exception {
    String url = server.newDatabase();
    Path file =
        Files.writeString(
            folder.resolve("rules.yaml"), "\uFEFF" + ShopSql.RULES.replace("\n", "\r\n"));
    try (var connection = DriverManager.getConnection(url)) {
      var sql = new Sql(connection);
      sql.script(ShopSql.SCHEMA + CATALOGUE);
      assertThat(check("--db", url, "--rules=" + file)).contains("The rules fit the tables");
      OnPostgres.install("shop", "--db", url);
      sql.script(order("a", "tea"));
      sql.script(ShopSql.agree("a"));
    }
    assertThat(check("--db", url, "--rules=" + file))
        .contains("lines.pence: 1 of 1 (100%)", "bills.pence: there were none")
        .contains("orders.total: 1 of 2 (50%). For example, a got 777, and the rule gives 100");
    assertThat(check("--db", url, "--rules=" + file, "--json"))
        .contains("\"explained\"", "\"obstacles\"");
  }

  private static String check(String... arguments) {
    var out = new StringWriter();
    assertThat(
            new CommandLine(new AttachCommand.Check())
                .setOut(new PrintWriter(out))
                .execute(arguments))
        .isZero();
    return out.toString();
  }

  @Test
  void rulesOutlastOtherMigrationsAndInstallations() throws Exception {
    open();
    shop.admin.script("alter table lines alter pence type bigint, drop note, add gift bool");
    shop.admin.script("alter table lines drop constraint lines_pkey");
    shop.admin.script("alter table lines add primary key (ord, n)");
    Installation.install(shop.own(), "shop", List.of("pool"), List.of());
    shop.as("bot", BAD_TEA);
    orderAndBill("a", "tea");
    shop.revoke("bot");
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("a", 100L));
    Installation.remove(shop.own());
    shop.as("clerk", ShopSql.oneMore("a"));
    assertThat(shop.admin.texts("select tgname from pg_trigger where not tgisinternal")).isEmpty();
  }
}
