package dev.unpick.lab.demo;

import dev.unpick.client.UnpickClient;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.PlantedFault;
import dev.unpick.lab.bench.RepairClock;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.bench.Trial;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.history.Action;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.node.local.CurrentCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.RepairWatch;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The demo's steps, and what it says at each. */
final class Story {
  /** What the user typed to run Unpick, as the script passes it on. */
  private static final String COMMAND = System.getProperty("unpick.command", "unpick");

  private final Trial trial;
  private final Testbed bed;
  private final BadNight night;
  private final long sinceMicros;
  private final Terminal terminal;
  private final Optional<String> exampleLine;
  private int chapter;

  Story(Trial trial, BadNight night, long sinceMicros, Terminal terminal) {
    this.trial = trial;
    this.bed = trial.bed();
    this.night = night;
    this.sinceMicros = sinceMicros;
    this.terminal = terminal;
    this.exampleLine = night.exampleLine();
  }

  Figures tell(int rate, @Nullable PlantedFault plant) throws IOException, InterruptedException {
    playNight();
    startMorning(rate);
    RepairClock clock = plan();
    apply(clock);
    showResult(clock);
    return check(plant);
  }

  /** Starts the cluster again, which the check had stopped, and lets it outlive the demo. */
  void leaveRunning() throws IOException {
    bed.nodes().up(terminal::progress);
    bed.leaveRunning();
    CurrentCluster.remember(bed.cluster().file());
    String line = exampleLine.orElse("standing-1/0001");
    chapter("The cluster is still up. Try:");
    say(
        """
        %1$s status
        %1$s repair show 1
        %1$s decision list
        %1$s history orders.lines %2$s
        %1$s why orders.lines %2$s price

        The console is at %3$s. Sign in with what this prints:

        %1$s token me --role operator

        To stop it, with the mail server and the carrier, and delete its files:

        %1$s down --cluster %4$s && kill %5$s && rm -r %6$s\
        """,
        COMMAND,
        line,
        bed.cluster().urls().getFirst(),
        Words.quoted(bed.cluster().file().toString()),
        bed.standIns().stream()
            .map(one -> Long.toString(one.pid()))
            .collect(Collectors.joining(" ")),
        Words.quoted(bed.folder().toString()));
  }

  private void playNight() throws IOException {
    chapter("The night");
    say(
        """
        Tidewell sells goods and ships them. It runs five services: orders, inventory, billing,
        carrier and notifications. Last night, at %s, its pricing agent went wrong.
        Those hours are played now on a fast clock, with a mail server and a carrier listening.\
        """,
        Words.time(sinceMicros));
    trial.loadHistory(true);
    say(
        """
        %s are on record. The agent spoiled one shipping tariff, and rewrote the prices of
        %s. Those were invoiced and mailed, put customers on credit hold, and changed
        which parcels were booked. Staff went on editing addresses and notes on the same orders.\
        """,
        Words.count((long) trial.figures().number("history_actions"), "action"),
        Words.count(night.mispricedLines(), "order line"));
  }

  private void startMorning(int rate) {
    chapter("The morning");
    trial.startCluster(rate);
    say(
        """
        The cluster is up: %d processes, with three replicas of everything. 40,000 agents and
        6,000 staff send %s writes a second, from now until the repair is over.\
        """,
        bed.cluster().nodes().size(), Words.number(rate));
    trial.startTraffic(rate, Duration.ZERO);
  }

  private RepairClock plan() {
    chapter("The operator revokes the agent");
    say("$ unpick revoke %s --since %s --reason ...", Firm.PRICING_AGENT, Words.time(sinceMicros));
    RepairClock clock = trial.revoke(false);
    long repair = clock.await(RepairWatch::isDrafted).id();
    say(
        "Every service refused the agent after %s s. Nothing else has changed yet. The plan:",
        clock.untilBlocked().seconds());
    say("\n%s", RepairText.summary(bed.inspector().summary(repair)));
    return clock;
  }

  private void apply(RepairClock clock) {
    chapter("The operator applies the plan, and a machine dies");
    long repair = clock.view().id();
    int orders = bed.catalog().serviceOrThrow("orders").firstPartition();
    LocalNode leader = bed.leaderOf(orders);
    say("$ unpick repair apply %d", repair);
    UnpickClient.await(bed.operator().apply(repair, "The plan is right", null));
    bed.kill(leader);
    say("Killed %s (kill -9), which led the orders service. A replica takes over.", leader.name());
    clock.await(RepairClock::isDone);
    say(
        "Every stored value is right again, %s s after the revocation. Restarting %s.",
        clock.untilDone().seconds(), leader.name());
    leader.start();
    bed.nodes().awaitReady(terminal::progress);
  }

  private void showResult(RepairClock clock) throws IOException, InterruptedException {
    chapter("What is left");
    trial.finishRepair(clock);
    Figures figures = trial.figures();
    say(
        """
        %s were repaired. The outside world cannot be undone, so %s were
        corrected, voids were asked for %s, and %s were reversed.
        Live traffic held %s writes a second. Its p99 latency was %s ms before the repair, and
        %s ms during it, the death of a leader included.

        What cannot be replayed safely keeps its result, and waits for a person:\
        """,
        count("actions_repaired", "action"),
        count("damaged_emails", "email"),
        count("damaged_bookings", "booking"),
        count("damaged_postings", "ledger posting"),
        Words.number((long) figures.number("live_rate")),
        figures.number("live_p99_ms_before"),
        figures.number("live_p99_ms_during"));
    var table = new TextTable("Items", "What", "Why");
    for (DecisionGroup group : bed.inspector().decisionGroups(DecisionFilter.OPEN)) {
      String what = group.handler().equals(Action.EDIT) ? "edit" : group.handler();
      table.add(group.count(), group.service() + " " + what, group.question());
    }
    say("\n%s", table);
    long waiting =
        bed.inspector().outsideCounts(clock.view().id()).stream()
            .mapToLong(OutsideCount::waiting)
            .sum();
    say(
        "\nOf the compensations, %s wait for those answers, so that nobody is corrected twice.",
        Words.number(waiting));
  }

  private Figures check(@Nullable PlantedFault plant) throws IOException {
    chapter("The check");
    say(
        """
        What waits is released, and the cluster stops. An independent oracle replays history without
        the agent. It checks every stored value, and all that the mail server and the carrier logged.\
        """);
    Figures figures = trial.check(plant);
    terminal.say("\n" + figures.errorLines() + "\n");
    say(figures.verdict("The repair"));
    return figures;
  }

  private String count(String figure, String noun) {
    return Words.count((long) trial.figures().number(figure), noun);
  }

  private void chapter(String title) {
    terminal.say("\n" + ++chapter + ". " + title + "\n");
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... arguments) {
    terminal.say(Words.indent(format.formatted(arguments)));
  }
}
