package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's token outlives its revocation, and must be good for no order. */
final class RevokedOperatorTest {
  private final Table item = Table.of("shop", "item");
  private final TestCluster unpick = TestCluster.of(Service.named("shop").tables(item).build());
  private final MemoryCluster cluster = unpick.cluster();

  private static Control revoke(Control.Author author, String principal) {
    return new Control.Revoke(
        author, List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE)), false);
  }

  private static void assertRevoked(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refusal -> assertThat(refusal.problem()).isEqualTo(Problem.REVOKED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a key"})
  void everyOrderIsRefused(String idempotencyKey) {
    ActionId action = unpick.as("ann").insert(item, "tea", Map.of()).action();
    long plan = unpick.plan("rogue").id();
    var rogue = new Control.Author("rogue", "Because", idempotencyKey);
    var undo = new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0);

    for (Control order :
        List.of(
            revoke(rogue, "ann"),
            new Control.Discard(rogue, plan),
            new Control.Apply(rogue, plan, null),
            new Control.Reinstate(rogue, "rogue", true),
            new Control.Decide(rogue, null, List.of(undo)))) {
      assertRevoked(cluster.call(cluster.coordinator(), order));
    }
    var effects = List.of(EffectId.parse(action + ":mail"));
    assertRevoked(
        cluster.call(
            cluster.partitionOf("shop", "tea"),
            new OutboxCommand.Resolve(
                rogue, effects, OutboxCommand.Resolution.SEND, "", Map.of())));
    assertThat(unpick.repairs()).hasSize(1);
  }

  @Test
  void anEarlierOrderKeepsItsAnswerAndReinstatingRestoresTheRight() {
    Control earlier = revoke(new Control.Author("rogue", "Because", "first"), "bot");
    long repair = unpick.order(earlier).id();
    unpick.revoke("rogue");

    assertThat(unpick.order(earlier).id()).isEqualTo(repair);

    unpick.reinstate("rogue");
    var discard = new Control.Discard(new Control.Author("rogue", "Because", ""), repair);
    assertThat(unpick.order(discard).id()).isEqualTo(repair);
  }
}
