package dev.unpick.lab.faults;

import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.Problem;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Stands between the load and the cluster, and judges the refusals and the blocks. */
final class Witness implements Gateway {
  private static final int PAGE = 4096;

  /** What Tidewell's traffic can rightly get, given that repairs take rows and agents away. */
  private static final Set<Problem> RIGHTFUL =
      EnumSet.of(Problem.REVOKED, Problem.REJECTED, Problem.NOT_FOUND, Problem.CONFLICT);

  private final Gateway gateway;
  private final Logbook logbook;
  private final Set<String> blocked = ConcurrentHashMap.newKeySet();
  private final Map<String, Problem> refusedKeys = new ConcurrentHashMap<>();
  private volatile String lastBlocked = Firm.PRICING_AGENT;

  Witness(Gateway gateway, Logbook logbook) {
    this.gateway = gateway;
    this.logbook = logbook;
  }

  /** Every partition has confirmed that it refuses these, and they are never reinstated. */
  void noteBlocked(List<String> principals) {
    blocked.addAll(principals);
    lastBlocked = principals.getFirst();
  }

  /** The pricing agent, until another has been blocked for good. */
  String lastBlocked() {
    return lastBlocked;
  }

  @Override
  public CompletableFuture<Result> perform(Task task, String idempotencyKey) {
    boolean wasBlocked = blocked.contains(task.principal());
    return gateway
        .perform(task, idempotencyKey)
        .thenApply(
            result -> {
              if (result instanceof Gateway.Refused refusal) {
                judge(task, idempotencyKey, refusal);
              } else if (wasBlocked) {
                logbook.violation(Violation.WRITES_WHILE_BLOCKED, task + " got " + result);
              }
              return result;
            });
  }

  /** Finds the writes that a client was told had not happened. */
  void audit(List<Store> stores) {
    stores.parallelStream().map(Archive::new).forEach(this::audit);
  }

  private void audit(Archive archive) {
    List<Action> page = archive.actions(0, PAGE);
    for (; !page.isEmpty(); page = archive.actions(page.getLast().position().clock(), PAGE)) {
      for (Action action : page) {
        if (action.origin() instanceof Origin.Request request
            && action.run().isDone()
            && refusedKeys.containsKey(request.idempotencyKey())) {
          Problem told = refusedKeys.get(request.idempotencyKey());
          logbook.violation(Violation.WRONG_REFUSALS, "Refused as " + told + ": " + action);
        }
      }
    }
  }

  private void judge(Task task, String idempotencyKey, Gateway.Refused refusal) {
    if (RIGHTFUL.contains(refusal.problem())) {
      refusedKeys.put(idempotencyKey, refusal.problem());
    } else if (!refusal.problem().retryable()) {
      logbook.violation(Violation.WRONG_REFUSALS, task + " got " + refusal);
    }
  }
}
