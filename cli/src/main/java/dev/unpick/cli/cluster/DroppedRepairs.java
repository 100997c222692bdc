package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.node.replica.KeptReplica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The orders that only a fork's losing side has, and what its repairs did to outside effects.
 *
 * @param sharedMicros the time of the last action that both sides have
 */
record DroppedRepairs(KeptReplica kept, Connection cluster, long sharedMicros) {
  /** Both sides number their repairs alike, so the number may be another's in the cluster. */
  record OrderLine(long repair, RepairView.Order order, List<Ruling> rulings) {}

  record EffectLine(
      long repair,
      String effect,
      String kind,
      String reference,
      Status status,
      @Nullable JsonNode sent,
      @Nullable JsonNode right) {}

  void forEachOrder(Consumer<Object> lines) {
    kept.forEachOrder(
        (order, id) -> {
          if (find(() -> cluster.repair(id)).filter(it -> it.orders().contains(order)).isEmpty()) {
            lines.accept(new OrderLine(id, order, kept.rulingsOf(id)));
          }
        },
        entry -> {
          if (!await(cluster.operator().audit(entry.number() + 1, 1)).contains(entry)) {
            lines.accept(entry);
          }
        });
  }

  void forEachEffect(Consumer<Object> lines) {
    var shared = new HashMap<Long, Set<String>>();
    kept.forEachRepairedEffect(
        (it, attemptedClock) -> {
          // The same outcome proves nothing of a step after the fork: both sides may have taken it.
          if (attemptedClock >= sharedMicros
              || !shared.computeIfAbsent(it.repair(), this::outcomesOf).remove(outcome(it))) {
            lines.accept(
                new EffectLine(
                    it.repair(),
                    it.id(),
                    it.kind(),
                    it.reference(),
                    it.status(),
                    it.sent(),
                    it.right()));
          }
        });
  }

  /** A repair that ended later may have taken the same step on both sides, and so twice. */
  private Set<String> outcomesOf(long repair) {
    var outcomes = new HashSet<String>();
    if (find(() -> cluster.repair(repair))
        .filter(it -> it.doneMicros() != 0 && it.doneMicros() <= sharedMicros)
        .isPresent()) {
      Page.forEach(
          paging -> cluster.inspector().outside(repair, EffectFilter.ALL, paging),
          it -> {
            if (it.action().partition() == kept.group()) {
              outcomes.add(outcome(it));
            }
          });
    }
    return outcomes;
  }

  private static String outcome(OutsideEffect effect) {
    return effect.id() + " " + effect.status() + " " + effect.right();
  }

  /** Empty if the cluster has no such thing. */
  static <T> Optional<T> find(Supplier<T> question) {
    try {
      return Optional.of(question.get());
    } catch (RefusedException e) {
      if (e.problem() != Problem.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
