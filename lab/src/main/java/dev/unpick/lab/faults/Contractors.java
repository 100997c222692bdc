package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Erasures;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.Erasure;
import dev.unpick.sdk.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One agent after another writes rows of its own, is revoked in part, is unblocked, and has its
 * work amended and erased. What each row must hold follows from the orders and their answers alone,
 * so this needs neither the stores nor the oracle.
 */
final class Contractors {
  private static final String NAME = "contractor-";
  private static final String BAD = "bad-";
  private static final String LEAVER = "leaver-";
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** A saved row, and the value that it must have. Null if it must be gone. */
  private static final class Row {
    final Field<?> field;
    final String key;
    final ActionId action;
    @Nullable String value;

    Row(Field<?> field, String key, ActionId action) {
      this.field = field;
      this.key = key;
      this.action = action;
      value = key;
    }
  }

  private final Testbed bed;
  private final Operator operator;
  private final Gateway gateway;
  private final List<Field<?>> fields;
  private final Logbook logbook;
  private final RandomGenerator random;
  private final List<Row> finished = new ArrayList<>();
  private int hired;
  private int rounds;

  Contractors(
      Testbed bed,
      Gateway gateway,
      List<Field<?>> fields,
      Logbook logbook,
      RandomGenerator random) {
    this.bed = bed;
    this.operator = bed.operator();
    this.gateway = gateway;
    this.fields = fields;
    this.logbook = logbook;
    this.random = random;
  }

  /**
   * Whether nobody else may answer it. Sound work is asked about if its partition missed the order
   * to revoke, and must stand for as long as that question is open.
   */
  static boolean owns(Decision decision) {
    String principal = decision.action() == null ? null : decision.action().principal();
    return principal != null && principal.startsWith(NAME);
  }

  /** An agent whose request has an unknown outcome is given up, and its rows are not judged. */
  void hire() {
    String agent = NAME + ++hired;
    try {
      var rows = new ArrayList<Row>();
      for (String kind : List.of(BAD, "undone-", "amended-", "sound-")) {
        rows.add(insert(agent, kind + agent));
      }
      revoke(agent, rows.getFirst());
      rows.forEach(this::check);
      awaitEnd(operator.unblock(agent, "Unblock " + agent));
      rows.add(insert(agent, BAD + "later-" + agent));
      amend(agent, rows.get(1), rows.get(2));
      rows.addAll(erase(agent));
      rows.forEach(this::check);
      finished.addAll(rows);
      rounds++;
    } catch (RefusedException refusal) {
      if (refusal.problem().retryable()) {
        logbook.note(agent + " was given up: " + refusal.refusal());
      } else {
        logbook.violation(Violation.WRONG_REFUSALS, agent + " got " + refusal.refusal());
      }
    }
  }

  /** Looks at all the rows again, which later repairs must have left alone. */
  void finish(Figures figures) {
    finished.forEach(this::check);
    figures.put("precise_rounds", rounds);
  }

  private void revoke(String agent, Row bad) {
    var target = Orders.Target.of(agent).only(null, null, BAD);
    var order = new Orders.Revoke(List.of(target), "Revoke part of " + agent, true);
    CompletableFuture<RepairView> given = operator.revoke(order);
    long repair = UnpickClient.await(given).id();
    boolean stopped = random.nextInt(3) == 0 && accepts(operator.stop(repair, "Stop " + agent));
    RepairView end = awaitEnd(given);
    if (end.state() == RepairView.State.DONE) {
      bad.value = null;
      if (stopped) {
        logbook.violation(Violation.LOST_ORDERS, "Repair " + repair + " was stopped, and is done");
      }
    }
    if (end.blockedMicros() != 0) {
      Gateway.Result result = write(agent, Loops.pick(fields, random), "blocked-" + agent);
      if (result instanceof Gateway.Saved) {
        logbook.violation(Violation.WRITES_WHILE_BLOCKED, agent + " got " + result);
      }
    }
  }

  private void amend(String agent, Row undone, Row amended) {
    String value = "Amended for " + agent;
    ObjectNode input = Json.MAPPER.createObjectNode();
    input.putObject("fields").put(amended.field.name(), value);
    var amendments =
        List.of(Amendment.undo(undone.action), Amendment.replace(amended.action, input));
    var order = new AmendmentOrder(amendments, "Amend " + agent, null, null);
    awaitEnd(operator.amend(order));
    undone.value = null;
    amended.value = value;
  }

  /** Erases two rows, while a repair is on its way to bring one of them back. */
  private List<Row> erase(String agent) {
    List<Row> rows =
        List.of(insert(agent, LEAVER + agent), insert(agent, LEAVER + "gone-" + agent));
    Row gone = rows.getLast();
    ActionId delete =
        saved(
            gateway
                .perform(Task.delete(agent, gone.field.table(), gone.key), "delete-" + gone.key)
                .join());
    var undo = new AmendmentOrder(List.of(Amendment.undo(delete)), "Amend " + agent, null, null);
    CompletableFuture<RepairView> plan = operator.amend(undo);
    UnpickClient.await(plan);
    var order =
        new Erasures.Erase(
            rows.stream().map(row -> row.field.table().service()).toList(),
            rows.stream().map(row -> row.key).toList(),
            "Erase for " + agent);
    long id = UnpickClient.await(operator.erase(order)).id();
    awaitEnd(plan);
    if (!Loops.await(() -> isErased(id), PATIENCE)) {
      logbook.violation(Violation.HANGS, "Erasure " + id + " has not ended");
    }
    for (Row row : rows) {
      row.value = null;
      String shown = Json.write(bed.inspector().action(row.action));
      if (shown.contains('"' + row.key)) {
        logbook.violation(Violation.WRONG_ERASURES, "It is still shown: " + shown);
      }
    }
    return rows;
  }

  private boolean isErased(long id) {
    return UnpickClient.await(operator.erasures(id + 1, 1)).erasures().stream()
        .anyMatch(it -> it.id() == id && it.state() == Erasure.State.ERASED);
  }

  /** Approves it if it waits for that. */
  private RepairView awaitEnd(CompletableFuture<RepairView> given) {
    long id = UnpickClient.await(given).id();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      RepairView repair = UnpickClient.await(operator.show(id));
      if (Board.hasEnded(repair)) {
        return repair;
      } else if (System.nanoTime() > deadline) {
        logbook.violation(Violation.HANGS, "Repair " + id + " is still " + repair.state());
        throw new RefusedException(Problem.UNAVAILABLE, "It did not end");
      } else if (repair.state() == RepairView.State.PLANNED) {
        UnpickClient.await(operator.apply(id, "Approve " + id, null));
      }
      Loops.sleep(POLL);
    }
  }

  /** An order may come too late. */
  private static boolean accepts(CompletableFuture<RepairView> order) {
    try {
      UnpickClient.await(order);
      return true;
    } catch (RefusedException refusal) {
      if (refusal.problem() != Problem.CONFLICT) {
        throw refusal;
      }
      return false;
    }
  }

  private Row insert(String agent, String key) {
    Field<?> field = Loops.pick(fields, random);
    return new Row(field, key, saved(write(agent, field, key)));
  }

  private static ActionId saved(Gateway.Result result) {
    return switch (result) {
      case Gateway.Saved(ActionId action) -> action;
      case Gateway.Refused(Problem problem, String detail) ->
          throw new RefusedException(problem, detail);
    };
  }

  private Gateway.Result write(String agent, Field<?> field, String key) {
    return gateway
        .perform(Task.insert(agent, field.table(), key, Map.of(field.name(), key)), key)
        .join();
  }

  private void check(Row row) {
    ObjectNode found = bed.read(row.field.table(), row.key);
    String value = found == null ? null : found.path(row.field.name()).asText();
    if (!Objects.equals(value, row.value)) {
      logbook.violation(
          row.key.startsWith(LEAVER) ? Violation.WRONG_ERASURES : Violation.WRONG_PRECISE_REPAIRS,
          "%s of %s is %s, and must be %s".formatted(row.field, row.key, value, row.value));
    }
  }
}
