package dev.unpick.lab.faults;

import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.model.api.Problem;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Stands between the load and the cluster, and judges refusals, blocks and retries. */
final class Witness implements Gateway {
  private static final int PAGE = 4096;
  private static final int REMEMBERED = 2048;

  /** What Tidewell's traffic can rightly get, given that repairs take rows and agents away. */
  private static final Set<Problem> RIGHTFUL =
      EnumSet.of(Problem.REVOKED, Problem.REJECTED, Problem.NOT_FOUND, Problem.CONFLICT);

  private record Answered(Task task, String key, Result result) {}

  private final Gateway gateway;
  private final Logbook logbook;
  private final Set<String> blocked = ConcurrentHashMap.newKeySet();
  private final Map<String, Problem> refusedKeys = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<@Nullable Answered> answered =
      new AtomicReferenceArray<>(REMEMBERED);
  private final LongAdder repeats = new LongAdder();
  private volatile @Nullable String lastBlocked;

  Witness(Gateway gateway, Logbook logbook) {
    this.gateway = gateway;
    this.logbook = logbook;
  }

  /** Every partition has confirmed that it refuses these, and they are never reinstated. */
  void noteBlocked(List<String> principals) {
    blocked.addAll(principals);
    lastBlocked = principals.getFirst();
  }

  Optional<String> lastBlocked() {
    return Optional.ofNullable(lastBlocked);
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
              if (result instanceof Gateway.Saved && task.basis() == null) {
                remember(new Answered(task, idempotencyKey, result));
              }
              return result;
            });
  }

  /** Repeats a saved write, which repairs, revocations and new leaders have since overtaken. */
  void repeatOne(RandomGenerator random) {
    int slot = random.nextInt(REMEMBERED);
    Answered first = answered.getAndSet(slot, null);
    if (first != null) {
      Result again = gateway.perform(first.task(), first.key()).join();
      repeats.increment();
      boolean gaveUp = again instanceof Gateway.Refused refusal && refusal.problem().retryable();
      if (!gaveUp && !again.equals(first.result())) {
        logbook.violation(Violation.CHANGED_ANSWERS, first + " got " + again);
      }
    }
  }

  long repeats() {
    return repeats.sum();
  }

  /** Half the slots are for writes to damaged rows. Each keeps its write until that is repeated. */
  private void remember(Answered write) {
    int slot =
        2 * Math.floorMod(write.key().hashCode(), REMEMBERED / 2)
            + (write.task().nearDamage() ? 1 : 0);
    if (answered.get(slot) == null) {
      answered.set(slot, write);
    }
  }

  /** Finds the writes that a client was told had not happened, and passes on each saved request. */
  void audit(List<Store> stores, Consumer<Origin.Request> saved) {
    stores.parallelStream().forEach(store -> audit(new Archive(store), saved));
  }

  private void audit(Archive archive, Consumer<Origin.Request> saved) {
    List<Action> page = archive.actions(0, PAGE);
    for (; !page.isEmpty(); page = archive.actions(page.getLast().position().clock(), PAGE)) {
      for (Action action : page) {
        if (action.origin() instanceof Origin.Request request && action.run().isDone()) {
          saved.accept(request);
          Problem told = refusedKeys.get(request.idempotencyKey());
          if (told != null) {
            logbook.violation(Violation.WRONG_REFUSALS, "Refused as " + told + ": " + action);
          }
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
