package dev.unpick.terminal;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.RepairSummary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A plan or a repair, as every command shows it. */
public final class RepairText {
  private static final int EXAMPLES_PER_SERVICE = 2;
  private static final int LINES_PER_EXAMPLE = 3;

  private RepairText() {}

  /** What it undoes, re-executes, compensates and asks, by service, with examples. */
  public static String summary(RepairSummary summary) {
    return summary(summary, List.of());
  }

  /** With what has become of its outside effects in place of their forecast, if that is known. */
  public static String summary(RepairSummary summary, List<OutsideCount> statuses) {
    RepairView repair = summary.repair();
    var parts = new ArrayList<String>();
    parts.add(ChangeText.block("Repair " + repair.id() + ": " + stage(repair), orders(summary)));
    repair.reversals().forEach(reversal -> parts.add(reversal(reversal)));
    if (!summary.services().isEmpty()) {
      parts.add(actions(summary));
      parts.add(statuses.isEmpty() ? outside(summary) : statuses(statuses));
      parts.add(examples(summary));
    } else if ((repair.state() == RepairView.State.PLANNED
            || repair.state() == RepairView.State.DONE)
        && repair.rulings().stream().noneMatch(Ruling.Unblock.class::isInstance)) {
      parts.add("It affects no action. Check the names and the range of time.");
    }
    parts.add(repair.turn() == null ? "" : repair.turn().text());
    parts.add(OutageText.of(summary));
    parts.add(String.join("\n", cautions(summary)));
    parts.addAll(QuestionText.questions(repair.questions()));
    parts.removeIf(String::isEmpty);
    return String.join("\n\n", parts);
  }

  /** One line: how far it is, and which partition holds it up. */
  public static String progress(RepairView repair) {
    if (repair.state() == RepairView.State.WAITING && repair.turn() != null) {
      return headline(repair) + ". " + repair.turn().text();
    }
    List<String> holdups = holdups(repair);
    if (!holdups.isEmpty()) {
      return headline(repair)
          + "; "
          + holdups.getFirst()
          + (holdups.size() > 1 ? " (and others)" : "");
    }
    boolean moving = repair.state() == RepairView.State.APPLYING && repair.frontierMicros() > 0;
    return headline(repair) + (moving ? ", up to " + Words.time(repair.frontierMicros()) : "");
  }

  public static String headline(RepairView repair) {
    String actions = Words.count(sum(repair, Tally::actionCount), "action");
    String published = Words.number(sum(repair, Tally::published));
    return switch (repair.state()) {
      case WAITING -> "waiting for its turn";
      case DRAFTING, PLANNED -> repair.state() + ": " + actions;
      // A new coordinator has no counts until the partitions report again.
      case APPLYING ->
          repair.partitions().isEmpty() ? "applying" : "applying: " + published + " of " + actions;
      case NEEDS_APPROVAL ->
          "published " + published + " of " + actions + ", outside effects wait for approval";
      case DONE ->
          "done: "
              + actions
              + (repair.settled() ? "" : ", compensations under way")
              + untraced(repair);
      case DISCARDED, STOPPING, STOPPED -> repair.state().toString();
    };
  }

  /** Which partitions it waits for and why, one line for each reason. */
  public static List<String> holdups(RepairView repair) {
    var lines = new ArrayList<String>();
    if (!repair.notBlocked().isEmpty()) {
      lines.add("not yet blocked in " + Words.some(repair.notBlocked()));
    }
    var byReason = new LinkedHashMap<String, List<String>>();
    for (RepairView.Holdup holdup : repair.holdingUp()) {
      byReason.computeIfAbsent(holdup.why(), _ -> new ArrayList<>()).add(holdup.partition());
    }
    byReason.forEach((why, names) -> lines.add("waits for " + Words.some(names) + ": " + why));
    return lines;
  }

  /** What it was ordered to do, in a few words. */
  public static String subject(RepairView repair) {
    List<String> rulings =
        RepairView.withoutDecisions(repair.rulings()).stream()
            .map(
                each ->
                    each instanceof Ruling.Amend ? new Ruling.Amend(repair.amendedActions()) : each)
            .map(RepairText::ruling)
            .distinct()
            .toList();
    if (!rulings.isEmpty()) {
      return Words.some(rulings);
    }
    RepairView.Order first = repair.orders().getFirst();
    if (first.command().equals("lost")) {
      return "lost in a resume or restore";
    }
    return first.principal().startsWith("$") ? "automatic follow-up" : "decisions";
  }

  public static long sum(RepairView repair, ToLongFunction<Tally> count) {
    return repair.partitions().stream().map(RepairView.Share::tally).mapToLong(count).sum();
  }

  private static String reversal(RepairView.Reversal reversal) {
    RepairView.Order order = reversal.order();
    return "Since then, repair %d %s (%s by %s: %s)."
        .formatted(
            reversal.repair(),
            reversal.what(),
            Words.time(order.atMicros()),
            order.principal(),
            order.reason());
  }

  /** Its state in a list, with the later repairs that have changed what it ordered. */
  public static String state(RepairView repair) {
    List<String> later =
        repair.reversals().stream().map(each -> Long.toString(each.repair())).toList();
    return repair.state()
        + (repair.untraced().isEmpty() ? "" : ", not all traced")
        + (later.isEmpty() ? "" : ", changed by " + Words.some(later));
  }

  private static String untraced(RepairView repair) {
    return repair.untraced().isEmpty()
        ? ""
        : ". Not traced: what else read " + String.join(", ", repair.untraced());
  }

  private static String stage(RepairView repair) {
    return switch (repair.state()) {
      case WAITING -> "waiting for its turn";
      case DRAFTING -> "still drafting, so the counts will grow. Nothing has been changed";
      case PLANNED -> "planned. Nothing has been changed";
      case APPLYING -> "applying";
      case NEEDS_APPROVAL -> "needs approval. " + repair.next().need();
      case DONE ->
          "done at "
              + Words.time(repair.doneMicros())
              + (repair.settled() ? "" : ", with compensations or follow-ups still open")
              + untraced(repair);
      case DISCARDED -> "discarded";
      case STOPPING -> "stopping. Its outside effects wait, while its changes are being taken back";
      case STOPPED -> "stopped. A later repair has taken its changes back";
    };
  }

  private static String ruling(Ruling ruling) {
    return switch (ruling) {
      case Ruling.Revoke revoke ->
          "revoke "
              + revoke.principal()
              + (revoke.only() == null ? "" : " " + revoke.only())
              + range(revoke.sinceMicros(), revoke.untilMicros());
      case Ruling.Patch patch ->
          "patch %s.%s from version %d to %d%s"
              .formatted(
                  patch.service(),
                  patch.handler(),
                  patch.from(),
                  patch.to(),
                  range(patch.sinceMicros(), patch.untilMicros()));
      case Ruling.Unpatch stop -> "take back repair " + stop.repair();
      case Ruling.Reinstate reinstate -> "reinstate " + reinstate.principal();
      case Ruling.Unblock unblock -> "unblock " + unblock.principal();
      case Ruling.Amend amend -> "amend " + Words.count(amend.actions(), "action");
      case Ruling.Retract stop -> "take back repair " + stop.repair();
      case Ruling.Restore stop -> "take back repair " + stop.repair();
      case Ruling.TakeBack back ->
          (back.stopped() ? "take back repair " : "reopen repair ") + back.repair();
      case Ruling.Relapses held ->
          (held.accepted() ? "accept the relapses of repair " : "take back repair ")
              + held.repair();
      case Ruling.Decide _, Ruling.Recall _ -> "decisions";
      case Ruling.Verdict verdict -> "decide " + verdict.action();
    };
  }

  private static String range(long since, long until) {
    return (since > 0 ? " since " + Words.exactTime(since) : "")
        + (until < Long.MAX_VALUE ? " until " + Words.exactTime(until) : "");
  }

  private static List<String> orders(RepairSummary summary) {
    int decisions = summary.verdicts() - summary.repair().amendedActions();
    var lines = new ArrayList<String>();
    lines.add(
        subject(summary.repair())
            + (decisions > 0 ? " (" + Words.count(decisions, "decision") + ")" : ""));
    summary.repair().orders().forEach(order -> lines.add(order(order)));
    return lines;
  }

  static String order(RepairView.Order order) {
    return "%s %s by %s: %s"
        .formatted(
            Words.time(order.atMicros()), order.command(), order.principal(), order.reason());
  }

  private static String actions(RepairSummary summary) {
    var table = new TextTable("Actions", "undone", "re-executed", "to decide", "kept");
    summary.services().forEach(impact -> addActions(table, impact.service(), impact.actions()));
    if (summary.services().size() > 1) {
      addActions(table, "all", summary.actions());
    }
    return table.toString();
  }

  private static void addActions(TextTable table, String name, Tally.Actions actions) {
    table.add(
        name, actions.undone(), actions.reExecuted(), actions.awaitingDecision(), actions.kept());
  }

  private static String statuses(List<OutsideCount> kinds) {
    var table =
        new TextTable(
            "Outside effects",
            "pending",
            "wait for decisions",
            "undone",
            "re-executed",
            "compensated",
            "to decide",
            "kept");
    for (OutsideCount kind : kinds) {
      table.add(
          kind.service() + "." + kind.kind(),
          kind.count(Status.PENDING) - kind.waiting(),
          kind.waiting(),
          kind.count(Status.UNDONE),
          kind.count(Status.RE_EXECUTED),
          kind.count(Status.COMPENSATED),
          kind.count(Status.AWAITING_DECISION),
          kind.count(Status.KEPT));
    }
    return table
        + kinds.stream()
            .filter(it -> it.leftWrong() > 0)
            .map(
                it ->
                    "\n  Of %s.%s, a person has left %s wrong."
                        .formatted(it.service(), it.kind(), Words.number(it.leftWrong())))
            .collect(Collectors.joining());
  }

  private static String outside(RepairSummary summary) {
    var table =
        new TextTable(
            "Outside effects, as planned", "dropped unsent", "sent", "compensated", "to decide");
    for (RepairSummary.Impact impact : summary.services()) {
      impact
          .outside()
          .forEach(
              (kind, counts) ->
                  table.add(
                      impact.service() + "." + kind,
                      counts.dropped(),
                      counts.sent(),
                      counts.compensated(),
                      counts.awaitingDecision()));
    }
    if (table.isEmpty()) {
      return "  Nothing goes to the outside world.";
    }
    RepairView.State state = summary.repair().state();
    return state == RepairView.State.STOPPING || state == RepairView.State.STOPPED
        ? table
            + "\n"
            + "  That was the plan. `repair effects --outside` lists what went out before the stop."
        : table.toString();
  }

  private static String examples(RepairSummary summary) {
    List<String> examples =
        summary.services().stream()
            .flatMap(impact -> impact.examples().stream().limit(EXAMPLES_PER_SERVICE))
            .map(example -> ChangeText.affected(example, LINES_PER_EXAMPLE))
            .toList();
    return examples.isEmpty() ? "" : ChangeText.block("Examples (before -> after)", examples);
  }

  private static List<String> cautions(RepairSummary summary) {
    RepairView repair = summary.repair();
    var lines = new ArrayList<String>();
    holdups(repair).forEach(holdup -> lines.add("Incomplete: " + holdup));
    if (repair.expiredBeforeMicros() != 0) {
      lines.add(
          "History before %s has expired, so nothing earlier is repaired."
              .formatted(Words.time(repair.expiredBeforeMicros())));
    }
    if (repair.partitions().stream().anyMatch(share -> share.uncounted() != null)) {
      lines.add("Its listings may have more than it counts, from before a resume.");
    }
    if (repair.secondApproval() != null && !repair.hasLapsed()) {
      lines.add(repair.secondApproval() + ", so two operators must apply it.");
    }
    if (repair.next().approvals() != null) {
      lines.add(repair.next().approvals());
    }
    boolean mayBeApproved =
        switch (repair.state()) {
          case DONE, DISCARDED, STOPPING, STOPPED -> false;
          default -> true;
        };
    if (summary.relapses() > 0 && mayBeApproved) {
      lines.add(
          ("It would return %s in doubt to values that had been put right. That, and its outside"
                  + " effects, need a second approval.")
              .formatted(Words.count(summary.relapses(), "action")));
    }
    summary.services().stream()
        .map(RepairSummary.Impact::blindSpot)
        .filter(Objects::nonNull)
        .forEach(lines::add);
    if (summary.wouldSucceed() > 0) {
      lines.add(
          Words.count(summary.wouldSucceed(), "refused request")
              + " would have succeeded. A repair does not run them.");
    }
    if (!summary.withoutExamples().isEmpty()) {
      lines.add("No answer, and so no examples, from " + Words.some(summary.withoutExamples()));
    }
    return lines;
  }
}
