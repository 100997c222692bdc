package dev.unpick.cli.repair;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.NextSteps;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.RepairSummary;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CostText;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.RepairWatch;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes an operator through a repair: its progress, its summary, and what to type next. */
public record Following(Terminal terminal, Connection connection, long id) {

  public record Outcome(@JsonValue RepairSummary summary, boolean awaitsPerson)
      implements TerminalCommand.Judged {
    @Override
    public int exitCode() {
      return summary.repair().state() == RepairView.State.NEEDS_APPROVAL
              || summary.repair().hasLapsed()
              || awaitsPerson
          ? TerminalCommand.NEEDS_ATTENTION
          : 0;
    }
  }

  /**
   * One that was set before stays. It is named unless the repair is a plan, since an approval that
   * arrives at {@code needs-approval} without one raises it.
   */
  static @Nullable Long limitOfPlainApproval(RepairView repair) {
    if (repair.outsideLimit() == null) {
      return repair.next().outsideLimit();
    }
    return repair.state() == RepairView.State.PLANNED ? null : repair.outsideLimit();
  }

  /** It also returns if an outage keeps a plan from being finished, and notes who is missing. */
  RepairView await(Predicate<RepairView> goal) throws InterruptedException {
    return await(goal, new StalledPlan(connection, false));
  }

  /** No outage delays an approval, even of a repair that somebody else has queued. */
  RepairView awaitDraft() throws InterruptedException {
    return await(RepairWatch::isDrafted, new StalledPlan(connection, true));
  }

  private RepairView await(Predicate<RepairView> goal, StalledPlan stall)
      throws InterruptedException {
    return RepairWatch.until(terminal, () -> connection.repair(id), goal.or(stall::hasLasted));
  }

  /** Waits until it is planned or done, or needs approval, and reports. */
  public Outcome finish() throws InterruptedException {
    await(RepairWatch::isAtRest);
    return report();
  }

  Outcome report() {
    return report(false);
  }

  /** For a command that only reports, and so is incomplete without every affected partition. */
  Outcome show(boolean toTheEnd) {
    Outcome outcome = report(toTheEnd);
    connection.missing().addAll(outcome.summary.withoutExamples());
    connection.missing().addAll(StalledPlan.absentFrom(outcome.summary.repair()));
    return outcome;
  }

  /** With {@code toTheEnd}, an open question or outside effect needs attention too. */
  private Outcome report(boolean toTheEnd) {
    RepairSummary summary = connection.inspector().summary(id);
    List<OutsideCount> statuses = statuses(summary);
    terminal.say(RepairText.summary(summary, statuses));
    if (summary.repair().lacksOnlyTheAbsent()
        || (summary.repair().state() == RepairView.State.PLANNED
            && summary.withoutExamples().isEmpty())) {
      sayMoney();
    }
    boolean effectsWait = statuses.stream().anyMatch(it -> it.count(Status.AWAITING_DECISION) > 0);
    try {
      ShownPlans.of(connection.token()).remember(summary.repair());
    } catch (IOException e) {
      terminal.warn(
          "`repair apply` will not notice if this is added to, since it cannot be noted (%s)."
              .formatted(e));
    }
    boolean effectsAreHeld = statuses.stream().anyMatch(it -> it.waiting() > 0);
    List<String> steps = nextSteps(summary, effectsWait || effectsAreHeld);
    if (effectsAreHeld) {
      steps.add("unpick repair effects " + id + " --outside --status pending");
      steps.add("unpick repair release " + id + " --reason TEXT");
    }
    List<Long> waiting =
        toTheEnd
            ? summary.repair().followUps().stream().filter(this::awaitsPerson).toList()
            : List.of();
    for (long followUp : waiting) {
      terminal.say("\nIts follow-up, repair %d, awaits a person.".formatted(followUp));
      steps.add("unpick repair show " + followUp);
    }
    if (summary.repair().hasLapsed()) {
      terminal.say("\nIt needs another approval. " + summary.repair().orders().getLast().reason());
    }
    if (!steps.isEmpty()) {
      terminal.say("\n" + ChangeText.block("Next", steps));
    }
    return new Outcome(
        summary,
        toTheEnd
            && (effectsWait
                || effectsAreHeld
                || !waiting.isEmpty()
                || !summary.repair().openQuestions().isEmpty()));
  }

  private boolean awaitsPerson(long followUp) {
    return !connection.repair(followUp).openQuestions().isEmpty()
        || connection.listings().outsideCounts(followUp).stream()
            .anyMatch(it -> it.count(Status.AWAITING_DECISION) > 0 || it.waiting() > 0);
  }

  /** Empty until the repair is published, and while a partition does not answer. */
  private List<OutsideCount> statuses(RepairSummary summary) {
    return summary.repair().doneMicros() > 0 && summary.withoutExamples().isEmpty()
        ? connection.listings().outsideCounts(id)
        : List.of();
  }

  private void sayMoney() {
    try {
      String money = CostText.money(connection.listings().cost(id));
      if (!money.isEmpty()) {
        terminal.say("\n" + money);
      }
    } catch (RefusedException e) {
      terminal.warn("Its money could not be added up. " + e.getMessage());
    }
  }

  private List<String> nextSteps(RepairSummary summary, boolean effectsWait) {
    RepairView repair = summary.repair();
    boolean asks =
        effectsWait
            || summary.actions().awaitingDecision() > 0
            || summary.services().stream()
                .flatMap(impact -> impact.outside().values().stream())
                .anyMatch(kind -> kind.awaitingDecision() > 0);
    NextSteps next = repair.next();
    String apply =
        "unpick repair apply %d --limit %d".formatted(id, next.outsideLimit())
            + next.moneyLimit().entrySet().stream()
                .map(it -> " --max " + it.getKey() + "=" + it.getValue().toPlainString())
                .collect(Collectors.joining());
    var steps = new ArrayList<String>();
    repair.openQuestions().forEach(question -> steps.add(DecisionCommand.toShow(question)));
    switch (repair.lacksOnlyTheAbsent() ? RepairView.State.PLANNED : repair.state()) {
      case WAITING, DRAFTING, APPLYING, STOPPING -> steps.add("unpick repair watch " + id);
      case PLANNED -> {
        steps.add("unpick repair effects " + id);
        if (asks) {
          steps.add("unpick decision list --plan " + id);
        }
        steps.add(apply);
        steps.add("unpick repair discard " + id + " --reason TEXT");
      }
      case NEEDS_APPROVAL -> {
        if (next.orders().contains(NextSteps.Verb.APPLY)) {
          steps.add(apply);
        }
        if (next.orders().contains(NextSteps.Verb.STOP)) {
          steps.add("unpick repair stop " + id + " --reason TEXT");
        }
      }
      case DONE -> {
        if (asks) {
          steps.add("unpick decision list");
        }
        if (!repair.settled()) {
          steps.add("unpick repair watch " + id + " --settled");
        }
      }
      case DISCARDED, STOPPED -> {}
    }
    return steps;
  }
}
