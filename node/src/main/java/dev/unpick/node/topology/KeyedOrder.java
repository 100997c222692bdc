package dev.unpick.node.topology;

import dev.unpick.client.RefusedException;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.topology.ClusterTopology;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/**
 * An operator's order about nodes or deployments. A copy of it may wait in a paused node, and
 * arrive after later orders. So its answer is stored with its effect, a refusal too, and the first
 * holds.
 */
public final class KeyedOrder {
  /** Checks the order against the latest topology, and returns its edit. */
  public interface Preparation {
    UnaryOperator<ClusterTopology> prepare(ClusterTopology latest) throws IOException;
  }

  /** Past so many stored refusals, a revoked operator's would only push out others' answers. */
  private static final int MOST_FOR_THE_REVOKED = 100;

  private final LocalTopology topology;
  private final long key;

  /** The last argument tells this order from others that were given the same key. */
  public KeyedOrder(LocalTopology topology, Control.Author author, String what) {
    this.topology = topology;
    key =
        author.idempotencyKey().isEmpty()
            ? ThreadLocalRandom.current().nextLong()
            : Hashes.of(0, Json.write(List.of(author.principal(), author.idempotencyKey(), what)));
  }

  /** Returns once this or an earlier copy has taken effect. It blocks. */
  public void carryOut(Preparation order) throws IOException {
    ClusterTopology latest = topology.latest();
    RuntimeException refusal =
        new RefusedException(
            Problem.CONFLICT, "This order was refused before. Give it again with a new key");
    if (latest.answerTo(key).isEmpty()) {
      try {
        answer(order.prepare(latest), false);
      } catch (RefusedException | IllegalArgumentException e) {
        if (e instanceof RefusedException refused && !isWorthStoring(refused.problem(), latest)) {
          throw e;
        }
        refusal = e;
        answer(UnaryOperator.identity(), true);
      }
    }
    if (topology.current().answerTo(key).orElseThrow().refused()) {
      throw refusal;
    }
  }

  private static boolean isWorthStoring(Problem problem, ClusterTopology latest) {
    return problem == Problem.REVOKED
        ? latest.countRefusals() < MOST_FOR_THE_REVOKED
        : !problem.retryable();
  }

  private void answer(UnaryOperator<ClusterTopology> edit, boolean refused) {
    topology.change(
        it ->
            it.answerTo(key).isPresent()
                ? it
                : edit.apply(it).withAnswer(key, refused, topology.nowMillis()));
  }
}
