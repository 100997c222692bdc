package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.coordinator.StandingOrders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Amendment;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An order is no repeat of one that an earlier release carried out differently. */
final class EarlierRevocationTest {
  private final Table item = Table.of("shop", "item");
  private final Field<Long> price = item.integer("price");
  private final TestCluster unpick = TestCluster.of(Service.named("shop").tables(item).build());

  /** Release 0.3.0 did not note which repair made a revocation. */
  @Test
  void anOlderReinstatementDoesNotPassForOneThatEndsIt() {
    unpick.as("bot").insert(item, "tea", Map.of("price", 5));
    unpick.revoke("bot");
    unpick.reinstate("bot");
    unpick.revoke("bot");
    Group coordinator = unpick.cluster().coordinator();
    coordinator.stop(0);
    var staging = new Staging(coordinator.store(), 1000, 16);
    var log = new RevocationLog(staging);
    PrincipalState state = log.current().of("bot");
    log.append(
        List.of(
            state.with(List.of(new PrincipalState.InForce(0, state.revocations().getFirst())))));
    long last = coordinator.store().lastBatch();
    coordinator.commit(
        new Batch(last + 1, last, requireNonNull(staging.seal()).puts(), List.of(), List.of(), 0));
    coordinator.start();
    unpick.unblock("bot");

    unpick.reinstate("bot");

    assertThat(unpick.get(price, "tea")).isEqualTo(5);
  }

  /** Earlier releases revoked no decisions. */
  @Test
  void aRevocationOfSomebodyWhoHasAmendedIsGivenAnew() {
    unpick.amend(Amendment.undo(unpick.as("ann").insert(item, "tea", Map.of("price", 5)).action()));
    var chief = new Control.Author("chief", "a test", "");
    var order =
        new Control.Revoke(chief, List.of(new Ruling.Revoke("operator", 0, Long.MAX_VALUE)), true);
    long earlier = unpick.finish(unpick.order(order)).id();
    assertThat(unpick.order(order).id()).isEqualTo(earlier);

    forget(earlier, "earliestClock");

    assertThat(unpick.order(order).id()).isGreaterThan(earlier);
  }

  /** Release 0.3.0 did not note where the partitions were at an order. */
  @Test
  void wideningOneDoubtsNoSoundWork() {
    List.of("bad", "worse", "sound").forEach(it -> unpick.as("bot").insert(item, it, Map.of()));
    unpick.advance(Duration.ofSeconds(5));
    forget(revokeUnder("bad"), "moment");

    revokeUnder("worse");

    assertThat(unpick.decisions()).isEmpty();
  }

  /** Releases before 0.5.0 noted too little to take one back. */
  @Test
  void aRevokedOperatorsReopeningIsListed() {
    var insert = unpick.as("ann").insert(item, "tea", Map.of("price", 5));
    long amendment = unpick.amend(Amendment.undo(insert.action())).id();
    var rogue = unpick.cluster().inspector(Viewer.operator("rogue"));
    long reopening = requireNonNull(rogue.reopen(amendment, "a test").repair());
    unpick.finish(unpick.order(new Control.Show(reopening)));
    forget(reopening, "whole");
    Group coordinator = unpick.cluster().coordinator();
    coordinator.stop(0);
    var staging = new Staging(coordinator.store(), 1000, 16);
    StandingOrders.index(staging);
    Batch index = staging.seal();
    long last = coordinator.store().lastBatch();
    coordinator.commit(
        new Batch(
            last + 1, last, index == null ? List.of() : index.puts(), List.of(), List.of(), 0));
    coordinator.start();

    unpick.revoke("rogue");

    assertThat(unpick.questions()).map(Question::kind).containsExactly(Question.Kind.ORDERS_STAND);
  }

  private long revokeUnder(String prefix) {
    var only = new Selector(null, null, prefix);
    var order = new Ruling.Revoke("bot", 0, Long.MAX_VALUE, null, null, null, null, only, null);
    return unpick
        .finish(unpick.order(new Control.Revoke(unpick.author(), List.of(order), true)))
        .id();
  }

  private void forget(long repair, String member) {
    Group coordinator = unpick.cluster().coordinator();
    coordinator.stop(0);
    Codec<ObjectNode> json = Codec.json(ObjectNode.class);
    ObjectNode stored =
        json.decode(requireNonNull(coordinator.store().get(Spaces.REPAIRS, Keys.of(repair))));
    stored.findParents(member).forEach(parent -> ((ObjectNode) parent).remove(member));
    var put = new Batch.Put(Spaces.REPAIRS, Keys.of(repair), json.encode(stored));
    long last = coordinator.store().lastBatch();
    coordinator.commit(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
    coordinator.start();
  }
}
