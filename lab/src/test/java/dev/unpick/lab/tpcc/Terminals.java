package dev.unpick.lab.tpcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.unpick.examples.tpcc.Tpcc;
import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A small TPC-C database in memory, and seeded terminals. */
final class Terminals {
  static final int ITEMS = 60;

  private static final Warehouses WAREHOUSES = new Warehouses(1, 4, ITEMS, 6);

  final TestCluster unpick = TestCluster.of(new Tpcc().services(Map.of()).toArray(Service[]::new));

  private final SplittableRandom random;

  Terminals(long seed) {
    random = new SplittableRandom(seed);
    unpick.settleAfterEachWrite(false);
    WAREHOUSES.load(
        (count, rows) -> IntStream.range(0, count).forEach(n -> submit(rows.make(n, random))));
  }

  /** One transaction of the mix, or none if the principal's turn is skipped. */
  void step(String principal, boolean skip) {
    Task transaction = WAREHOUSES.transaction(principal, random);
    if (!skip) {
      submit(transaction);
    }
  }

  /** One field of every row. */
  Map<String, Long> column(Field<Long> field) {
    var column = new TreeMap<String, Long>();
    rows().all(field.table()).forEach((key, row) -> column.put(key, row.find(field).orElse(0L)));
    return column;
  }

  List<String> brokenConditions() {
    var broken = new ArrayList<String>();
    new Conditions(rows(), broken::add).check();
    return broken;
  }

  private AppRows rows() {
    unpick.settle();
    MemoryCluster cluster = unpick.cluster();
    return new AppRows(cluster.catalog(), cluster.partitions().stream().map(Group::store).toList());
  }

  private void submit(Task task) {
    for (int tries = 0; tries < 10_000; tries++) {
      try {
        perform(unpick.as(task.principal()), task.write());
        return;
      } catch (RefusedException refusal) {
        if (!refusal.problem().retryable()) {
          assertThat(refusal).hasMessageContaining("There is no item");
          return;
        }
      }
    }
    throw new AssertionError("A transaction was refused for ever");
  }

  private void perform(Actor actor, Task.Write write) {
    switch (write) {
      case Task.Invoke(var endpoint, var input) -> call(actor, endpoint, input);
      case Task.Edit(var name, var insert) -> {
        Deployment service = unpick.cluster().catalog().serviceOrThrow(name);
        actor.insert(
            service.table(service.tableNumberOrThrow(insert.table())),
            insert.key(),
            Json.MAPPER.convertValue(insert.fields(), new TypeReference<Map<String, Object>>() {}));
      }
    }
  }

  private static <I extends Record> void call(Actor actor, Endpoint<I> endpoint, Record input) {
    actor.call(endpoint, endpoint.input().cast(input));
  }
}
