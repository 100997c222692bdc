package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.postgres.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An application saves rows as ORMs do. If a repair raises only the groups that the manual says to
 * keep, its rows must be those of a second database that never got the agent's requests.
 */
class RandomEditsTest extends WithRules {
  private static final String SCHEMA =
      """
      create table items (id int primary key, pence int);
      create table orders (id int primary key, note int, fee int, total int);
      create table lines (id int primary key, ord int references orders, item int references items, note int, qty int, pence int);
      create table bills (id int primary key, ord int references orders, pence int);
      create index on lines (ord);
      insert into items values (1, 100), (2, 7);
      insert into orders values (1, 0, 5, 112), (2, 0, 0, 100);
      insert into lines values (1, 1, 1, 0, 1, 100), (2, 1, 2, 0, 1, 7), (3, 2, 1, 0, 1, 100);
      """;
  private static final String RULES =
      """
      derive:
        lines.pence: qty * items.pence
        orders.total: coalesce(sum(lines.pence), 0) + fee
        bills.pence: orders.total
      """;

  /** Which of a row's columns an update names. */
  private enum Style {
    CHANGED,
    ASSIGNED,
    ALL
  }

  private enum Kind {
    PRICE,
    FEE,
    NOTE_ORDER,
    NOTE_LINE,
    ADD_LINE,
    QUANTITY,
    ITEM,
    MOVE,
    DROP_LINE,
    BILL
  }

  /** It picks among two items, two orders and a few lines. */
  private record Request(Kind kind, int fresh, int line, int which, int amount) {}

  /** Two raise only such groups, and three leave a total stale. {@code -Dseeds=N} plays others. */
  static LongStream seeds() {
    Long count = Long.getLong("seeds");
    return count == null ? LongStream.of(5, 6, 113, 273, 276) : LongStream.rangeClosed(1, count);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsKeptUnreadIsRight(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    Style style = Style.values()[random.nextInt(Style.values().length)];
    open(SCHEMA, RULES);
    var log = new ArrayList<String>();
    try (var connection = DriverManager.getConnection(server.newDatabase())) {
      var judge = new Sql(connection);
      judge.script(SCHEMA);
      for (int step = 0; step < 6; step++) {
        boolean isAgents = step == 0 || (step == 2 && random.nextBoolean());
        Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
        var request =
            new Request(
                kind, 4 + step, random.nextInt(1, 5), random.nextInt(1, 3), random.nextInt(4));
        String sql = new Session(shop.admin, style).serve(request);
        if (!sql.isEmpty()) {
          log.add((isAgents ? "bot: " : "web: ") + sql);
          run(isAgents ? "bot" : "web", sql);
          if (!isAgents) {
            judge.script("select;" + new Session(judge, style).serve(request));
          }
        }
      }
      shop.revoke("bot");

      Map<String, Long> groups = groups();
      if (groups.keySet().stream().allMatch(it -> it.matches("\\+explained|\\+beside:.*note"))) {
        keepAll();
        assertThat(rows(shop.admin))
            .as("%s %s%n%s", style, groups, String.join("\n", log))
            .isEqualTo(rows(judge));
      }
      assertThat(shop.faults()).isEmpty();
    }
  }

  private static List<String> rows(Sql database) throws SQLException {
    var rows = new ArrayList<String>();
    for (String table : List.of("items", "orders", "lines", "bills")) {
      rows.addAll(database.texts("select '%1$s' || t from %1$s t order by id".formatted(table)));
    }
    return rows;
  }

  /** Reads rows, works values out in the application, and gives the SQL that saves them. */
  private record Session(Sql database, Style style) {
    String serve(Request it) throws SQLException {
      int amount = it.amount;
      return switch (it.kind) {
        case PRICE -> save("items", it.which, Map.of("pence", 11 * amount));
        case FEE -> {
          Map<String, Integer> order = load("orders", it.which);
          int total = get(order, "total") - get(order, "fee") + amount;
          yield save("orders", it.which, Map.of("fee", amount, "total", total));
        }
        case NOTE_ORDER -> save("orders", it.which, Map.of("note", it.fresh));
        case NOTE_LINE -> save("lines", it.line, Map.of("note", it.fresh));
        case ADD_LINE -> {
          int item = 1 + it.line % 2;
          int pence = amount * get(load("items", item), "pence");
          yield "insert into lines values (%d, %d, %d, 0, %d, %d);"
                  .formatted(it.fresh, it.which, item, amount, pence)
              + addToTotal(it.which, pence);
        }
        case BILL ->
            "insert into bills values (%d, %d, %d);"
                .formatted(it.fresh, it.which, get(load("orders", it.which), "total"));
        case QUANTITY, ITEM, MOVE, DROP_LINE -> {
          Map<String, Integer> line = load("lines", it.line);
          yield line.isEmpty() ? "" : change(it, line);
        }
      };
    }

    private String change(Request it, Map<String, Integer> line) throws SQLException {
      int order = get(line, "ord");
      int pence = get(line, "pence");
      if (it.kind == Kind.DROP_LINE) {
        return "delete from lines where id = " + it.line + ";" + addToTotal(order, -pence);
      }
      if (it.kind == Kind.MOVE) {
        return order == it.which
            ? ""
            : save("lines", it.line, Map.of("ord", it.which))
                + addToTotal(order, -pence)
                + addToTotal(it.which, pence);
      }
      boolean isItem = it.kind == Kind.ITEM;
      int price = get(load("items", isItem ? it.which : get(line, "item")), "pence");
      int now = price * (isItem ? get(line, "qty") : it.amount);
      var values =
          isItem ? Map.of("item", it.which, "pence", now) : Map.of("qty", it.amount, "pence", now);
      return save("lines", it.line, values) + addToTotal(order, now - pence);
    }

    private String addToTotal(int order, int pence) throws SQLException {
      return save("orders", order, Map.of("total", get(load("orders", order), "total") + pence));
    }

    private String save(String table, int id, Map<String, Integer> assigned) throws SQLException {
      String columns =
          load(table, id).entrySet().stream()
              .filter(
                  it ->
                      switch (style) {
                        case ALL -> true;
                        case ASSIGNED -> assigned.containsKey(it.getKey());
                        case CHANGED ->
                            !assigned
                                .getOrDefault(it.getKey(), it.getValue())
                                .equals(it.getValue());
                      })
              .map(it -> it.getKey() + " = " + assigned.getOrDefault(it.getKey(), it.getValue()))
              .collect(joining(", "));
      return columns.isEmpty()
          ? ""
          : "update %s set %s where id = %d;".formatted(table, columns, id);
    }

    private Map<String, Integer> load(String table, int id) throws SQLException {
      var row = new LinkedHashMap<String, Integer>();
      String query =
          "select key || '=' || value from %s t, json_each_text(to_json(t)) where id = ? and key <> 'id'"
              .formatted(table);
      for (String cell : database.texts(query, id)) {
        int at = cell.indexOf('=');
        row.put(cell.substring(0, at), Integer.valueOf(cell.substring(at + 1)));
      }
      return row;
    }

    private static int get(Map<String, Integer> row, String column) {
      return row.getOrDefault(column, 0);
    }
  }
}
