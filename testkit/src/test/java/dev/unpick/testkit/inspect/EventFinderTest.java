package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.inspect.EventFinder;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.webhook.DeliveryQueue;
import dev.unpick.model.webhook.EventCursor;
import dev.unpick.model.webhook.EventType;
import dev.unpick.model.webhook.Subscription;
import dev.unpick.model.webhook.WebhookEndpoint;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventFinderTest {
  private TestCluster test = Teashop.open();
  private MemoryCluster cluster = test.cluster();
  private final Leaders leaders =
      asks ->
          asks.stream().map(it -> cluster.call(cluster.group(it.group()), it.command())).toList();

  @BeforeEach
  void addAWebhook() {
    var endpoint =
        new WebhookEndpoint("pager", "unused", "unused", List.of(EventType.values()), "whsec_");
    ask(new WebhookCommand.AddWebhook(test.author(), endpoint));
  }

  @Test
  void aPlanItsRepairAndAllOfItsDecisionsAreOneEventEach_underNewLeaders() {
    raiseDecisions(30);
    RepairView plan = test.plan("pricer");
    assertThat(types()).containsExactly("plan.ready");
    cluster.coordinator().restart();
    test.await(plan, RepairView.State.PLANNED);
    assertThat(types()).isEmpty();

    test.apply(plan);
    cluster.groups().forEach(Group::restart);
    List<JsonNode> events = take();

    assertThat(events)
        .extracting(it -> it.path("type").asText())
        .containsExactly("repair.done", "decision.opened");
    assertThat(events.getFirst().at("/data/repair").asLong()).isEqualTo(plan.id());
    assertThat(events.getLast().at("/data/open").asLong()).isEqualTo(30);
    test.advance(Duration.ofMinutes(2));
    assertThat(types()).isEmpty();
  }

  @Test
  void aPlanIsToldOfWhileAServiceIsAway_andAgainOnceItIsWhole() {
    raiseDecisions(3);
    Group away = cluster.groups().getLast();
    away.stop(0);
    var revocation = new Ruling.Revoke("pricer", 0, Long.MAX_VALUE);
    RepairView plan = test.order(new Control.Revoke(test.author(), List.of(revocation), false));
    test.advance(Duration.ofSeconds(10));
    assertThat(types()).containsExactly("plan.ready");
    assertThat(types()).isEmpty();

    away.start();
    test.await(plan, RepairView.State.PLANNED);

    assertThat(types()).containsExactly("plan.ready");
  }

  @Test
  void answersMakeNoEvents_andADecisionThatOpensAmongThemIsToldAfterAMinute() {
    List<ActionId> asked = raiseDecisions(5);
    test.revoke("pricer");
    assertThat(types()).contains("decision.opened");

    List<RepairView> answers =
        asked.stream()
            .map(id -> test.decide(new Ruling.Verdict(id, Ruling.Choice.UNDO, "", 0)))
            .toList();
    test.finish(test.order(new Control.Reopen(test.author(), answers.getFirst().id())));
    assertThat(types()).isEmpty();

    test.advance(Duration.ofMinutes(1));
    assertThat(take()).singleElement().extracting(it -> it.at("/data/open").asLong()).isEqualTo(1L);
  }

  @Test
  void anOutsideEffectThatAwaitsADecisionIsToldWithoutAnyRepair() {
    assertThat(types()).isEmpty();
    cluster.setReceiver(_ -> Outcome.unknown("The line went dead"));
    Teashop.spoil(test, 1);
    test.advance(Duration.ofMinutes(1));

    assertThat(types()).containsExactly("decision.opened");
  }

  @Test
  void aSenderThatHasLostTheLeadOverwritesNothing() {
    Subscription old = ask(new WebhookCommand.ListWebhooks());
    test.revoke("nobody");
    assertThat(types()).containsExactly("repair.done");

    var late = new WebhookCommand.SaveWebhook(old.next(old.cursor(), old.queue()));

    assertThat(cluster.call(cluster.coordinator(), late)).isInstanceOf(Reply.Refused.class);
    assertThat(types()).isEmpty();
  }

  @Test
  void anEventThatIsAlwaysRefusedLetsOthersPass_andIsDroppedAfterThreeDays() {
    var bad = new DeliveryQueue.Event("bad", "", 0, 0, 0);
    var good = new DeliveryQueue.Event("good", "", 0, 0, 0);
    long minute = TimeUnit.MINUTES.toMicros(1);

    DeliveryQueue queue =
        DeliveryQueue.EMPTY.plus(List.of(bad, good)).failed(bad, "HTTP 429", minute, 0);

    assertThat(queue.due(minute - 1)).isEmpty();
    assertThat(queue.due(minute)).contains(good);
    queue = queue.delivered(good).failed(bad, "HTTP 400", 0, TimeUnit.HOURS.toMicros(73));
    assertThat(queue.waiting()).isEmpty();
    assertThat(queue.dropped()).isOne();
  }

  @Test
  void aRefusedEventOfAnotherTypeDoesNotSilenceNewDecisions() {
    List<ActionId> asked = raiseDecisions(2);
    test.revoke("pricer");
    assertThat(types()).containsExactly("repair.done", "decision.opened");
    Subscription old = ask(new WebhookCommand.ListWebhooks());
    var refused =
        new DeliveryQueue.Event(
            "refused",
            "{'type':'repair.done','timestamp':'','cluster':'','data':{}}".replace('\'', '"'),
            old.cursor().decisions().toldMicros(),
            1,
            Long.MAX_VALUE);
    ask(new WebhookCommand.SaveWebhook(old.next(old.cursor(), old.queue().plus(List.of(refused)))));

    RepairView answer =
        test.decide(new Ruling.Verdict(asked.getFirst(), Ruling.Choice.UNDO, "", 0));
    test.finish(test.order(new Control.Reopen(test.author(), answer.id())));
    test.advance(Duration.ofMinutes(1));

    assertThat(types()).contains("decision.opened");
  }

  @Test
  void anEffectsDecisionIsTold_alsoIfAnotherClosesMeanwhile() {
    cluster.setReceiver(_ -> Outcome.refused("No"));
    Teashop.spoil(test, 1);
    test.advance(Duration.ofMinutes(1));
    assertThat(types()).containsExactly("decision.opened");

    var inspection = cluster.inspector(Viewer.operator("sam"));
    for (var group : inspection.decisionGroups(DecisionFilter.OPEN)) {
      inspection.decide(DecisionOrder.ofGroup("send", "Again", group.id()).asSeen(group.seen()));
    }
    test.advance(Duration.ofMinutes(1));

    assertThat(types()).containsExactly("decision.opened");
  }

  record Job(String key) {}

  private final Endpoint<Job> start = new Endpoint<>("front", "start", Job.class, "key");
  private final Endpoint<Job> work = new Endpoint<>("front", "work", Job.class, "key");

  private void open(Service.Builder service) {
    test = TestCluster.of(service.build());
    cluster = test.cluster();
    addAWebhook();
  }

  @Test
  void soIsAFailedCalls() {
    open(
        Service.named("front")
            .handler(Handler.of(start, 1, (on, in) -> on.call("it", work, in)))
            .handler(
                Handler.of(
                    work,
                    1,
                    (_, _) -> {
                      throw new IllegalStateException("Broken");
                    })));
    test.as("ann").call(start, new Job("a"));
    test.advance(Duration.ofMinutes(1));
    assertThat(types()).containsExactly("decision.opened");

    test.decide(test.decisions().getFirst().undo());
    test.as("ann").call(start, new Job("a"));
    test.advance(Duration.ofMinutes(1));

    assertThat(types()).containsExactly("decision.opened");
  }

  @Test
  void aRepairThatWaitsAfterItsEndIsToldOf() {
    EffectKind<Job> fee =
        EffectKind.through("bank", "fee", Job.class).worth(_ -> new Money("EUR", 900));
    EffectKind<Job> posting = EffectKind.into(work, "posting").reversedBy(it -> it);
    open(
        Service.named("front")
            .effect(fee)
            .effect(posting)
            .handler(Handler.of(start, 1, (on, in) -> on.effect("it", posting, in.key, in)))
            .handler(Handler.of(work, 1, (on, in) -> on.effect("it", fee, in.key, in))));
    test.as("ann").call(start, new Job("a"));
    RepairView repair = test.await(test.startRevoking("ann"), RepairView.State.NEEDS_APPROVAL);
    Subscription old = ask(new WebhookCommand.ListWebhooks());
    var afterItsEnd = new EventCursor(repair.id(), Map.of(), old.cursor().decisions());
    ask(new WebhookCommand.SaveWebhook(old.next(afterItsEnd, old.queue())));

    assertThat(types()).containsExactly("repair.needs_approval");
    assertThat(types()).isEmpty();

    test.finish(test.order(new Control.Apply(test.author(), repair.id(), Control.Apply.NO_LIMIT)));
    assertThat(types()).containsExactly("repair.done");
    assertThat(types()).isEmpty();
  }

  private List<ActionId> raiseDecisions(int count) {
    Teashop.spoil(test, count);
    return IntStream.range(0, count)
        .mapToObj(line -> Teashop.remark(test, "clerk" + line, line))
        .toList();
  }

  private Stream<String> types() {
    return take().stream().map(event -> event.path("type").asText());
  }

  /** Looks for events, and has them all delivered. */
  private List<JsonNode> take() {
    Subscription saved = ask(new WebhookCommand.ListWebhooks());
    Subscription next =
        EventFinder.advance(cluster.catalog(), leaders, "test", saved, cluster.timeline().now())
            .orElse(saved);
    ask(new WebhookCommand.SaveWebhook(saved.next(next.cursor(), DeliveryQueue.EMPTY)));
    return next.queue().waiting().stream()
        .map(event -> Json.read(event.body(), JsonNode.class))
        .toList();
  }

  private Subscription ask(WebhookCommand command) {
    return ((Reply.Subscriptions) cluster.call(cluster.coordinator(), command)).all().getFirst();
  }
}
