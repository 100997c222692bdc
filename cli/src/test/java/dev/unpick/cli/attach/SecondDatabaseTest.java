package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.view.Change;
import dev.unpick.postgres.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * PostgreSQL is the judge: a second database, without Unpick, runs only the statements that stand.
 * Every cell must be equal, unless a decision asks whether its row exists. {@code -Dseeds} runs
 * more.
 */
class SecondDatabaseTest extends OnPostgres {
  private static final int ROWS = 30;
  private static final int STEPS = 200;
  private static final String LONG_TEXT =
      "(select string_agg(md5(i::text), '') from generate_series(1, 300) i)";

  private record Type(String name, boolean adds, List<String> values) {}

  private record Column(String name, Type type) {}

  /** How the table tells its rows apart. */
  private enum Key {
    PLAIN(", primary key (id))"),
    COMPOSITE(", realm text default 'a,\"b', unique (id), primary key (id, realm))"),
    DEFERRED(", primary key (id) initially deferred)"),
    PARTITIONED(
        ", primary key (id)) partition by range (id); create table t1 partition of t for values"
            + " from (0) to (15); create table t2 partition of t default"),
    NONE(")");

    final String ending;

    Key(String ending) {
      this.ending = ending;
    }
  }

  private static final List<Type> TYPES =
      List.of(
          new Type("int", true, List.of("0", "7", "-3")),
          new Type("bigint", true, List.of("1", "9000000000000000000")),
          new Type("numeric(12, 2)", true, List.of("2.5", "-0.01", "'NaN'")),
          new Type("numeric(38, 20)", true, List.of("1", "0.00000000000000000001")),
          new Type("numeric", true, List.of("16", "1.0000", "1e40")),
          new Type(
              "text",
              false,
              List.of("''", "'a,\"b\"'", "'it''s; set x = 1'", "'\u00e9\\n'", LONG_TEXT)),
          new Type("boolean", false, List.of("true", "false")),
          new Type("jsonb", false, List.of("'null'", "'{\"a\": [1, 2.0]}'")),
          new Type("timestamptz", false, List.of("'2020-02-03 04:05:06.7+02'", "'infinity'")),
          new Type("float8", false, List.of("0.1", "'-0'", "1e300")),
          new Type("bytea", false, List.of("''", "'\\x00ff'")),
          new Type("int[]", false, List.of("'{}'", "'[2:3]={1,null}'")),
          new Type("mood", false, List.of("'calm'", "'cross'")),
          new Type("regclass", false, List.of("'t'", "'pg_class'")));

  private final List<Column> columns = new ArrayList<>();
  private final Random random = new Random();
  private Key key = Key.PLAIN;
  private int rows;
  private int names;
  private String calm = "'calm'";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachCellIsWhatTheOtherStatementsMakeIt(int seed) throws Exception {
    random.setSeed(seed);
    key = Key.values()[seed % Key.values().length];
    rows = ROWS;
    String schema =
        "create type mood as enum ('calm', 'cross'); create table t (id int, %s%s; insert into t select generate_series(5, %d)"
            .formatted(
                IntStream.range(0, 5)
                    .mapToObj(at -> newColumn(TYPES.get((5 * seed + at) % TYPES.size())))
                    .collect(joining(", ")),
                key.ending,
                rows - 1);
    attach(schema);
    try (var connection = DriverManager.getConnection(server.newDatabase())) {
      var judge = new Sql(connection);
      judge.script(schema);
      String story = schema + play(judge);

      List<String> damaged = shop.rows("t");
      shop.revoke("bot");

      confirmThatNothingWasABackfill(story);
      Set<String> asked = rowsInQuestion();
      String query = "select t::text from t where id <> all (?::int[]) order by 1";
      assertThat(shop.admin.texts(query, asked))
          .as(story)
          .containsExactlyElementsOf(judge.texts(query, asked));
      assertThat(asked).hasSizeLessThan(rows / 2);

      shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
      confirmThatNothingWasABackfill(story);
      assertThat(shop.rows("t")).as(story).isEqualTo(damaged);
      assertThat(shop.faults()).isEmpty();
    }
  }

  /** No undo may be refused for any other reason, or twice. */
  private void confirmThatNothingWasABackfill(String story) throws SQLException {
    if (!shop.refusals().isEmpty()) {
      assertThat(story).contains("alter table t add");
      assertThat(shop.refusals()).as(story).allMatch(it -> it.contains("such as a backfill"));
      for (var refusal : shop.asked("refused")) {
        shop.decide("send", refusal, "");
      }
    }
    assertThat(shop.refusals()).as(story).isEmpty();
  }

  /** Returns the statements. One that met no row was not recorded, so the judge leaves it out. */
  private String play(Sql judge) throws SQLException {
    Sql bot = shop.connect("bot");
    Sql clerk = shop.connect("clerk");
    var story = new StringBuilder();
    for (int step = 0; step < STEPS; step++) {
      int who = random.nextInt(40);
      String statement = who == 0 ? migration() : write().replace("'calm'", calm);
      if (key == Key.NONE && who > 0 && who < 16) {
        // Only inserts are undone there. The clerk's rows have other numbers.
        statement = "insert into t values (%d)".formatted(-1 - random.nextInt(ROWS));
      }
      if (who == 0) {
        shop.admin.script(statement);
        judge.script(statement);
      } else if (who < 16) {
        bot.script(statement);
      } else if (clerk.run(statement) > 0) {
        judge.script(statement);
      }
      story.append(who > 0 && who < 16 ? "\nbot: " : "\n").append(statement);
      if (random.nextInt(60) == 0) {
        shop.feed();
      }
    }
    return story.toString();
  }

  private Set<String> rowsInQuestion() {
    var keys = new HashSet<String>();
    shop.asked("wrong-row").stream()
        .flatMap(decision -> decision.reads().stream())
        .filter(cell -> cell.field().equals(Change.EXISTS))
        .forEach(cell -> keys.add(idIn(cell.key())));
    return keys;
  }

  private static String idIn(String key) {
    return key.replaceFirst("(?s),.*", "");
  }

  private String write() {
    int id = random.nextInt(rows);
    Collections.shuffle(columns, random);
    Column first = columns.getFirst();
    String sets =
        columns.stream()
            .limit(1 + random.nextInt(3))
            .map(
                column ->
                    column.name
                        + " = "
                        + (random.nextInt(4) == 0 ? "null" : any(column.type.values)))
            .collect(joining(", "));
    String update = "update t set %s where id = %d".formatted(sets, id);
    return switch (random.nextInt(20)) {
      case 0 -> "delete from t where id = " + id;
      case 1, 2, 3 -> insert(id, random.nextInt(3) == 0 ? "do nothing" : "update set " + sets);
      case 4, 5 ->
          "merge into t using (select) s on id = %d when matched then update set %s"
              .formatted(id, sets);
      case 6, 7 -> "with unused as (select) " + update;
      case 8, 9, 10 -> update;
      default ->
          first.type.adds
              ? "update t set %s = %s + %d where id = %d"
                  .formatted(
                      first.name,
                      any(List.of(first.name, "coalesce(" + first.name + ", 2)")),
                      random.nextInt(-9, 9),
                      id)
              : update;
    };
  }

  private String insert(int id, String otherwise) {
    return switch (key) {
      case NONE -> "insert into t values (%d)".formatted(rows++);
      case DEFERRED ->
          "merge into t using (select) s on id = %d when matched then %s when not matched then insert values (%1$d)"
              .formatted(id, otherwise);
      default ->
          "insert into t values (%d) on conflict (id) %s"
              .formatted(id, otherwise.replaceFirst("^update", "do update"));
    };
  }

  private String migration() {
    if (key != Key.NONE && random.nextInt(4) == 0) {
      String old = calm;
      calm = "'calm" + ++names + "'";
      return "alter type mood rename value " + old + " to " + calm;
    }
    if (columns.size() < 4 || random.nextInt(3) == 0) {
      return "alter table t add " + newColumn(any(TYPES));
    }
    Column old = columns.removeLast();
    if (key != Key.NONE && random.nextBoolean()) {
      return "alter table t drop " + old.name;
    }
    columns.add(new Column("c" + ++names, old.type));
    return "alter table t rename " + old.name + " to c" + names;
  }

  private String newColumn(Type type) {
    columns.add(new Column("c" + ++names, type));
    return "c" + names + " " + type.name;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
