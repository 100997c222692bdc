package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * People come, go and take each other's keys. After one key's erasure and a repair, all others must
 * be as in a second database that had no erasure. A name tells whose a row is.
 */
final class RandomErasuresTest extends OnPostgres {
  private static final String SCHEMA =
      """
      create table people (id int primary key, name text);
      create table carts (id int primary key, person int references people on delete cascade on update cascade, name text);
      """;

  private static final String ROWS =
      "select name || ' at ' || id from people union select name || ' has ' || id from carts order"
          + " by 1";

  private static final int KEYS = 5;

  private final Map<Integer, String> people = new TreeMap<>();
  private final Map<Integer, Set<String>> deletedUnder = new HashMap<>();
  private final List<String> story = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("erasureSeeds", 6));
  }

  private String draw(Random random, int step) {
    int key = random.nextInt(KEYS);
    int other = random.nextInt(KEYS);
    String name = people.get(key);
    if (name == null) {
      people.put(key, "p" + step);
      return "insert into people values (%d, 'p%d'); insert into carts values (%2$d, %1$d, 'p%2$d')"
          .formatted(key, step);
    }
    if (!people.containsKey(other)) {
      people.put(other, people.remove(key));
      return "update people set id = %d where id = %d".formatted(other, key);
    }
    if (random.nextBoolean()) {
      return "delete from carts where person = " + key;
    }
    deletedUnder.computeIfAbsent(key, _ -> new HashSet<>()).add(people.remove(key));
    return "delete from people where id = " + key;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everybodyElseIsAsWithoutTheErasure(int seed) throws Exception {
    var random = new Random(seed * 7919L);
    attach(SCHEMA);
    try (var second = new Shop(server.newDatabase(), SCHEMA)) {
      for (int step = 0; step < 24; step += 2) {
        String role = step < 10 ? "clerk" : "bot";
        String work = "begin; %s; %s; commit".formatted(draw(random, step), draw(random, step + 1));
        story.add(role + ": " + work);
        shop.as(role, work);
        second.as(role, work);
      }
      int key = random.nextInt(KEYS);
      var erased = new HashSet<>(deletedUnder.getOrDefault(key, Set.of()));
      erased.add(people.get(key));
      story.add("erase " + key);
      shop.unpick.startErasing(List.of("shop.people"), Integer.toString(key));
      shop.settle();

      shop.revoke("bot");
      second.revoke("bot");
      assertAlike(second, erased);
      for (Shop each : List.of(shop, second)) {
        each.order(new Control.Reinstate(each.unpick.author(), "bot", true));
      }
      assertAlike(second, erased);
    }
  }

  private void assertAlike(Shop second, Set<String> erased) throws SQLException {
    var others = new ArrayList<>(second.admin.texts(ROWS));
    others.removeIf(row -> erased.contains(row.substring(0, row.indexOf(' '))));
    assertThat(shop.admin.texts(ROWS)).as("%s", story).isEqualTo(others);
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }
}
