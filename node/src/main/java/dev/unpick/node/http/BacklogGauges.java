package dev.unpick.node.http;

import dev.unpick.model.view.Backlogs;
import dev.unpick.model.view.Backlogs.OfPartition;
import dev.unpick.model.view.Backlogs.Wait;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What waits in the groups that a node leads. A series ends when another node takes over. */
final class BacklogGauges {
  private final MeterRegistry registry;
  private final List<Consumer<Backlogs>> updates = new ArrayList<>();

  BacklogGauges(MeterRegistry registry) {
    this.registry = registry;
    partition("outbox.effects", "Effects that are on their way", it -> it.outbox().count());
    partition("outbox.oldest.seconds", "Their longest wait", it -> it.outbox().seconds());
    partition("outbox.failing.seconds", "How long one has failed", OfPartition::failingSeconds);
    partition(
        "outbox.held.effects", "Effects that wait for open decisions", OfPartition::heldEffects);
    partition("outbox.gated.seconds", "How long none could be sent", OfPartition::gatedSeconds);
    partition("inbox.calls", "Calls that have arrived and not run", it -> it.inbox().count());
    partition("inbox.oldest.seconds", "Their longest wait", it -> it.inbox().seconds());
    partition("decisions.open", "What awaits a person", it -> it.decisions().count());
    partition("decisions.oldest.seconds", "Its longest wait", it -> it.decisions().seconds());
    partition(
        "attached.lag.seconds",
        "Since its database was last fully recorded",
        OfPartition::unreportedSeconds);
    partition(
        "attached.unexplained.writes",
        "Values so far that their rules do not explain",
        OfPartition::unexplainedWrites);
    partition(
        "erasures.unexpired", "Those whose history is still kept", it -> it.erasures().count());
    partition(
        "erasures.oldest.seconds", "How long one has had rows left", it -> it.erasures().seconds());
    repair("repair.stalled.seconds", "Since its frontier moved", Wait.PROGRESS);
    repair("repair.outage.seconds", "How long silent partitions have held it up", Wait.OUTAGE);
    repair("repair.sealed.seconds", "How long its seal has waited for partitions", Wait.SEAL);
    repair("repair.queued.seconds", "How long it has waited for another repair", Wait.TURN);
    repair("repair.unapproved.seconds", "Since an open plan's last order", Wait.APPROVAL);
    repair("repair.withheld.seconds", "How long it has needed approval", Wait.LIMIT);
    repair("repair.question.seconds", "How long a question of it has been open", Wait.ANSWER);
    gauge(
        "webhook.oldest.seconds",
        "The longest wait of a webhook's event",
        backlogs -> Stream.of(MultiGauge.Row.of(Tags.empty(), backlogs.webhookSeconds())));
    gauge(
        "history.overdue.seconds",
        "How far history is kept past its retention",
        backlogs -> Stream.of(MultiGauge.Row.of(Tags.empty(), backlogs.overdueSeconds())));
  }

  private void partition(String name, String description, ToLongFunction<OfPartition> value) {
    gauge(
        name,
        description,
        backlogs ->
            backlogs.partitions().stream()
                .map(it -> MultiGauge.Row.of(Tags.of("group", it.name()), value.applyAsLong(it))));
  }

  private void repair(String name, String description, Wait wait) {
    gauge(
        name,
        description,
        backlogs ->
            backlogs.repairs().stream()
                .filter(it -> it.waitsFor() == wait)
                .map(it -> MultiGauge.Row.of(Tags.of("repair", "" + it.id()), it.seconds())));
  }

  private void gauge(
      String name, String description, Function<Backlogs, Stream<MultiGauge.Row<Number>>> rows) {
    var gauge = MultiGauge.builder("unpick." + name).description(description).register(registry);
    updates.add(backlogs -> gauge.register(rows.apply(backlogs).toList(), true));
  }

  void update(Backlogs backlogs) {
    updates.forEach(update -> update.accept(backlogs));
  }
}
