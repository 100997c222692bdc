package dev.unpick.lab.faults;

import dev.unpick.client.wire.Grants;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.Problem;
import dev.unpick.model.history.Origin;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Passes a share of the agents' work to delegated grants, and judges whom a revocation reaches. The
 * oracle takes an action's grants from its record, so this holds the record to who really sent it.
 *
 * <p>A grant goes by its id here, as the principal of its tasks.
 */
final class Deputies implements Gateway {
  /** Asks the cluster for a grant, and makes its token known under its id. */
  @FunctionalInterface
  interface Issuer {
    /** Returns its id, unless the node that was asked gave none. */
    Optional<String> delegate(String holder, Grants.Delegate request);
  }

  /** A name to revoke, and the grants that must be refused once that is confirmed. */
  record Target(String name, List<String> grants) {}

  /** Revoking any of its names revokes it. Its own id is the last. */
  private record Deputy(List<String> names) {
    String id() {
      return names.getLast();
    }
  }

  private static final int TASKS_PER_DELEGATED_ONE = 50;
  private static final int WORKING = 9;
  private static final int GRANTS_PER_LABEL = 6;

  private final Gateway gateway;
  private final Issuer issuer;
  private final Logbook logbook;
  private final List<Deputy> deputies = new CopyOnWriteArrayList<>();
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private final Map<String, Deputy> senders = new ConcurrentHashMap<>();

  Deputies(Gateway gateway, Issuer issuer, Logbook logbook) {
    this.gateway = gateway;
    this.issuer = issuer;
    this.logbook = logbook;
  }

  /**
   * A new agent gives two grants under one name. The first has a label, which it shares with
   * another agent's, and gives one more.
   */
  void hire() {
    String agent = "manager-" + deputies.size();
    var root = new Deputy(List.of(agent));
    grant(root, List.of("model=m" + deputies.size() / GRANTS_PER_LABEL))
        .ifPresent(first -> grant(first, List.of()));
    grant(root, List.of());
  }

  /**
   * One grant at work, its label, or a holder above it. Call it before the order, whose answer may
   * be lost.
   */
  Optional<Target> chooseRevocation(RandomGenerator random) {
    List<Deputy> working = working();
    if (working.isEmpty()) {
      return Optional.empty();
    }
    String name = Loops.pick(Loops.pick(working, random).names(), random);
    List<String> grants =
        deputies.stream().filter(one -> one.names().contains(name)).map(Deputy::id).toList();
    revoked.add(name);
    return Optional.of(new Target(name, grants));
  }

  @Override
  public CompletableFuture<Result> perform(Task task, String idempotencyKey) {
    int dice = idempotencyKey.hashCode() & Integer.MAX_VALUE;
    if (dice % TASKS_PER_DELEGATED_ONE != 0
        || Firm.isStaff(task.principal())
        || deputies.isEmpty()) {
      return gateway.perform(task, idempotencyKey);
    }
    List<Deputy> working = working();
    Deputy deputy = working.get(dice / TASKS_PER_DELEGATED_ONE % working.size());
    senders.put(idempotencyKey, deputy);
    return gateway
        .perform(
            new Task(deputy.id(), task.basis(), task.write(), task.nearDamage()), idempotencyKey)
        .whenComplete(
            (result, _) -> {
              if (result instanceof Refused refusal
                  && refusal.problem() == Problem.REVOKED
                  && !isRevoked(deputy)) {
                logbook.violation(Violation.WRONG_REFUSALS, deputy + " got " + refusal);
              }
            });
  }

  /** Judges the record of one stored request. */
  void audit(Origin.Request request) {
    Deputy sender = senders.get(request.idempotencyKey());
    if (sender != null && !request.via().containsAll(sender.names())) {
      logbook.violation(Violation.WRONG_RECORDS, sender + " sent " + request);
    }
  }

  long revokedGrants() {
    return deputies.stream().filter(this::isRevoked).count();
  }

  /** By name, since a holder can still delegate while it is being revoked. */
  private boolean isRevoked(Deputy deputy) {
    return deputy.names().stream().anyMatch(revoked::contains);
  }

  private Optional<Deputy> grant(Deputy holder, List<String> labels) {
    Optional<Deputy> granted =
        issuer
            .delegate(
                holder.id(),
                new Grants.Delegate("helper", null, null, labels.isEmpty() ? null : labels))
            .map(
                id ->
                    new Deputy(
                        Stream.of(holder.names(), labels, List.of(id))
                            .flatMap(List::stream)
                            .toList()));
    granted.ifPresent(deputies::add);
    return granted;
  }

  /** The newest, revoked or not. */
  private List<Deputy> working() {
    List<Deputy> all = List.copyOf(deputies);
    return all.subList(Math.max(0, all.size() - WORKING), all.size());
  }
}
