package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.node.Clients;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/**
 * Each figure is a list of tries in milliseconds. The first runs code that the JIT has not seen.
 */
@Command(
    name = "operator",
    description =
        "What an operator waits for on the night: summaries, pages, why, history and a bulk"
            + " decision.")
final class OperatorWaits extends Scenario {
  private static final int TRIES = 5;
  private static final int BULK = 10_000;
  private static final int EDITS_IN_FLIGHT = 500;
  private static final String CLERK = "staff-bulk";
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Paging PAGE = Paging.first(100);

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    Firm firm = options.firm();
    BadNight night = BadNight.scaled(firm, options.scale);
    long ordinary = night.ordinaryActionsIn(Objects.requireNonNullElse(options.history, 0L));
    var workload = new NightWorkload(firm, night, ordinary, Span.nowMicros());
    try (var trial = new Trial(options.layout(), options.site, workload, terminal)) {
      trial.loadHistory(false);
      trial.meter(false);
      trial.startCluster(options.rate);
      editAfterReading(trial.bed(), night.exampleLine().orElseThrow());
      trial.startTraffic(options.rate, Duration.ofSeconds(options.warmUpSeconds));
      RepairClock clock = trial.revoke(false);
      long repair = clock.await(view -> view.state() == RepairView.State.PLANNED).id();
      read(trial, "plan_", repair, repair);
      UnpickClient.await(trial.bed().operator().apply(repair, "A benchmark", null));
      trial.awaitDone(clock);
      clock.await(RepairView::settled);
      read(trial, "done_", repair, null);
      decideInBulk(trial);
      trial.finishRepair(clock);
      return trial.check(options.plant);
    }
  }

  /**
   * The night leaves fewer decisions than a bulk order must take. These all land in one partition.
   */
  private static void editAfterReading(Testbed bed, String line) {
    String token = bed.token(CLERK);
    try (UnpickClient client = Clients.builder(bed.cluster(), token).connect()) {
      String receipt =
          UnpickClient.await(client.get(token, Request.get("orders", "lines", line, "price")))
              .receipt();
      ObjectNode discount = Json.MAPPER.createObjectNode().put("discount", 1);
      var edit = Request.set("orders", "lines", line, discount).citing(List.of(receipt));
      for (int sent = 0; sent < BULK; sent += EDITS_IN_FLIGHT) {
        Stream.generate(() -> client.write(token, edit))
            .limit(EDITS_IN_FLIGHT)
            .toList()
            .forEach(UnpickClient::await);
      }
    }
  }

  private static void read(Trial trial, String stage, long repair, @Nullable Long plan) {
    Inspector inspector = trial.bed().inspector();
    BiConsumer<String, Runnable> time =
        (name, question) ->
            trial
                .figures()
                .put(
                    stage + name + "_ms",
                    Stream.generate(() -> millis(question)).limit(TRIES).toList());
    time.accept("summary", () -> inspector.summary(repair));
    time.accept("cost", () -> inspector.cost(repair));
    time.accept("effects_page", () -> inspector.effects(repair, EffectFilter.ALL.detailed(), PAGE));
    var rare = new EffectFilter("billing", null, Status.AWAITING_DECISION, null, true);
    time.accept("filtered_page", () -> inspector.effects(repair, rare, PAGE));
    time.accept("outside_page", () -> inspector.outside(repair, EffectFilter.ALL, PAGE));
    var mails = new EffectFilter("notifications", null, null, null, false);
    ActionLabel mail = inspector.effects(repair, mails, PAGE).items().getLast().action();
    time.accept("why", () -> inspector.why(mail.id(), repair));
    var balance = new CellName("billing", "accounts", mail.key(), "balance");
    time.accept("cell_history", () -> inspector.history(balance, PAGE));
    time.accept(
        "decision_groups", () -> inspector.decisionGroups(new DecisionFilter(plan, null, null)));
    time.accept("principals", () -> inspector.principals("", TimeRange.ALL));
    time.accept("activity", () -> inspector.activity(Firm.PRICING_AGENT, TimeRange.ALL, 120));
  }

  private static void decideInBulk(Trial trial) {
    Inspector inspector = trial.bed().inspector();
    DecisionGroup group = inspector.decisionGroups(DecisionFilter.OPEN).getFirst();
    if (group.count() < BULK) {
      throw new CommandFailure("The largest group has only " + group.count() + " decisions.");
    }
    long start = Span.nowMicros();
    Decided decided =
        inspector.decide(
            DecisionOrder.ofGroup("undo", "A benchmark", group.id()).asSeen(group.seen()));
    trial
        .figures()
        .put("bulk_decisions", decided.count())
        .put("bulk_saved_ms", Span.since(start).micros() / 1000);
    long followUp = Objects.requireNonNull(decided.repair());
    while (!RepairClock.isDone(UnpickClient.await(trial.bed().operator().show(followUp)))) {
      LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), POLL).toMicros());
    }
    trial.figures().put("bulk_applied_ms", Span.since(start).micros() / 1000);
  }

  private static long millis(Runnable question) {
    long start = Span.nowMicros();
    question.run();
    return Span.since(start).micros() / 1000;
  }
}
