package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Somebody who erases a few keys at random moments, and repeats each order until it is taken. */
final class PrivacyDesk {
  private static final int KEYS = 4;
  private static final long RETRY_MICROS = 50_000;

  private final Dice dice;
  private final MemoryCluster cluster;
  private final List<ErasureCommand.Erase> taken = new ArrayList<>();

  private Predicate<ActionId> isErased = _ -> false;
  private final Map<Long, ErasureCommand.Erase> byStamp = new TreeMap<>();

  /** The true time at which each order was first sent. */
  private final Map<ErasureCommand.Erase, Long> sent = new HashMap<>();

  private boolean hasForgotten;
  private int count;
  private int waiting;

  PrivacyDesk(Dice dice, MemoryCluster cluster) {
    this.dice = dice;
    this.cluster = cluster;
  }

  void eraseWithin(long micros) {
    for (int left = dice.oneOf(0, 1, 1, 2, 4); left > 0; left--) {
      waiting++;
      cluster.timeline().after(dice.between(0, (int) micros), () -> send(draw()));
    }
  }

  private ErasureCommand.Erase draw() {
    List<String> services =
        dice.shuffled(cluster.catalog().services().stream().map(Deployment::name).toList());
    String reason = "erasure " + count++;
    return new ErasureCommand.Erase(
        new Control.Author("privacy", reason, reason),
        services.subList(0, dice.between(1, services.size())),
        List.of(Blueprint.key(dice.below(KEYS)), Blueprint.key(dice.skewed(KEYS))),
        0);
  }

  /** The record says which actions are erased, since the desk knows only keys. */
  void goBy(Predicate<ActionId> record) {
    isErased = record;
  }

  /** Whether a verdict's action is erased, or may have expired since it gave an order. */
  boolean mayHaveErased(Ruling.Verdict verdict) {
    boolean isOld =
        cluster.timeline().now() - verdict.action().position().clock() > TimeUnit.DAYS.toMicros(1);
    return isErased.test(verdict.action()) || (isOld && count > 0);
  }

  private void send(ErasureCommand.Erase order) {
    sent.putIfAbsent(order, cluster.timeline().now());

    cluster
        .coordinator()
        .submit(
            order,
            reply -> {
              if (reply instanceof Reply.Refused refused && refused.problem().retryable()) {
                cluster.timeline().after(RETRY_MICROS, () -> send(order));
                return;
              }
              waiting--;
              if (reply instanceof Reply.Erasures given) {
                taken.add(order);
                byStamp.put(given.orders().getFirst().stamp(), order);
              }
            });
  }

  /** The coordinator has lost the end of its log, so these may be lost with it. */
  void forgetOrders() {
    taken.clear();
    hasForgotten = true;
  }

  /** The true time of the first order that named a key, or {@link Repairs#NEVER}. */
  long firstNamedAt(String service, String key) {
    return sent.entrySet().stream()
        .filter(it -> it.getKey().places().contains(service) && it.getKey().keys().contains(key))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Repairs.NEVER);
  }

  /** Those of the orders that name a key, oldest first. Empty if some may be unknown. */
  List<Long> stampsOf(String service, String key) {
    return byStamp.entrySet().stream()
        .filter(
            it ->
                !hasForgotten
                    && it.getValue().places().contains(service)
                    && it.getValue().keys().contains(key))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<ErasureCommand.Erase> taken() {
    return taken;
  }

  int waiting() {
    return waiting;
  }
}
