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
  private final Map<Integer, Set<String>> insertedUnder = new HashMap<>();
  private final List<String> story = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("erasureSeeds", 4));
  }

  private String draw(Random random, int step) {
    int key = random.nextInt(KEYS);
    int other = random.nextInt(KEYS);
    String name = people.get(key);
    if (name == null) {
      people.put(key, "p" + step);
      insertedUnder.computeIfAbsent(key, _ -> new HashSet<>()).add("p" + step);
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

  /** The clerk writes first, so that the bot's undo meets nobody's later work. */
  private void tell(Random random, Shop second, String role, int from, int until)
      throws SQLException {
    for (int step = from; step < until; step += 2) {
      String work = "begin; %s; %s; commit".formatted(draw(random, step), draw(random, step + 1));
      story.add(role + ": " + work);
      shop.as(role, work);
      second.as(role, work);
    }
  }

  /** Returns the names of those who have the key, or had it when they were deleted. */
  private Set<String> erase(int key) throws SQLException {
    story.add("erase " + key);
    shop.unpick.startErasing(List.of("shop.people"), Integer.toString(key));
    shop.settle();
    var erased = new HashSet<>(deletedUnder.getOrDefault(key, Set.of()));
    erased.add(people.get(key));
    return erased;
  }

  private void reinstate(Shop second) throws SQLException {
    for (Shop each : List.of(shop, second)) {
      each.order(new Control.Reinstate(each.unpick.author(), "bot", true));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everybodyElseIsAsWithoutTheErasure(int seed) throws Exception {
    var random = new Random(seed * 7919L);
    attach(SCHEMA);
    try (var second = new Shop(server.newDatabase(), SCHEMA)) {
      tell(random, second, "clerk", 0, 10);
      tell(random, second, "bot", 10, 24);
      Set<String> erased = erase(random.nextInt(KEYS));

      shop.revoke("bot");
      second.revoke("bot");
      assertAlike(second, erased);
      reinstate(second);
      assertAlike(second, erased);
    }
  }

  /** Whoever the bot inserted under the key is erased too. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soTheyAreIfItComesBetweenAnUndoAndItsReinstatement(int seed) throws Exception {
    var random = new Random(seed * 7919L);
    int key = seed % KEYS;
    attach(SCHEMA);
    try (var second = new Shop(server.newDatabase(), SCHEMA)) {
      tell(random, second, "clerk", 0, 10);
      var erased = new HashSet<>(deletedUnder.getOrDefault(key, Set.of()));
      erased.add(people.get(key));
      insertedUnder.clear();
      tell(random, second, "bot", 10, 24);
      erased.addAll(insertedUnder.getOrDefault(key, Set.of()));
      shop.revoke("bot");
      second.revoke("bot");

      erase(key);
      assertAlike(second, erased);
      reinstate(second);
      assertAlike(second, erased);
      shop.revoke("bot");
      second.revoke("bot");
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
