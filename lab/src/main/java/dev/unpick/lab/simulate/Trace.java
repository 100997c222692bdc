package dev.unpick.lab.simulate;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Report;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.Enums;
import dev.unpick.model.Position;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tells what happens in a run, one line an event, and changes nothing. What happens all the time is
 * summed up every tenth of a second, with how far each partition's repair is behind the clock.
 */
final class Trace {
  private static final long PULSE_MICROS = 100_000;

  private final MemoryCluster cluster;
  private final Repairs repairs;
  private final Consumer<String> out;
  private final long start;

  /** What was last said of each group, repair and epoch. Only changes are told. */
  private final Map<String, String> states = new HashMap<>();

  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> lowMarks = new TreeMap<>();
  private long pulsedAt;

  Trace(MemoryCluster cluster, Repairs repairs, Consumer<String> out) {
    this.cluster = cluster;
    this.repairs = repairs;
    this.out = out;
    start = cluster.timeline().now();
    pulsedAt = start;
  }

  void handlerStep() {
    count("handler steps", 1);
  }

  void ordered(Control order) {
    say("order: " + order);
  }

  void answered(Checker.Exchange exchange) {
    if (exchange.command() instanceof Command.Invoke
        && exchange.reply() instanceof Reply.Refused refusal) {
      count(Enums.word(refusal.problem()), 1);
    }
  }

  void wentBack(int group) {
    say("group " + group + " has lost the end of its log");
  }

  void committed(int group, Batch batch) {
    count("actions", batch.records().size());
    count("revised", batch.puts().stream().filter(put -> put.space() == Spaces.REVISED).count());
    cluster.groups().forEach(it -> note("group " + it.number(), it.isUp() ? "up" : "down"));
    if (group == Catalog.COORDINATOR) {
      repairs.views().forEach(it -> note("repair " + it.id(), it.state().toString()));
    }
    if (cluster.timeline().now() - pulsedAt >= PULSE_MICROS) {
      pulse();
    }
  }

  void sent(int from, Envelope envelope) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Control control && from == Catalog.COORDINATOR) {
        ControlCodec.DIRECTIVE.decode(control.bytes()).drafts().forEach(this::directed);
      } else if (frame instanceof Frame.Control control) {
        reported(from, ControlCodec.REPORT.decode(control.bytes()));
      }
    }
  }

  private void directed(Directive.Drive drive) {
    String seal =
        drive.seal() == Directive.Drive.FINAL
            ? "final"
            : drive.seal() > Directive.Drive.UNSEALED ? "sealed" : "unsealed";
    note(
        "epoch " + drive.epoch(),
        (drive.applying() ? "applying, " + seal : "drafting")
            + (drive.wideFence() ? ", wide fences" : ""));
    Outage round = drive.outage();
    if (round != null) {
      note(
          "round %x of epoch %d".formatted(round.round(), drive.epoch()),
          "without "
              + round.absent()
              + (round.sealed() ? ", sealed" : "")
              + (round.clearance() == null ? "" : ", cleared"));
    }
  }

  private void reported(int partition, Report report) {
    for (Report.Progress draft : report.drafts()) {
      if (report.survey() != null && draft.applying()) {
        note("the round in " + partition, Enums.word(draft.stage()));
      }
      Position mark = draft.lowMark();
      if (!draft.isIdle() && !mark.equals(Position.START)) {
        lowMarks.put(
            "epoch " + draft.epoch() + " in " + partition, (report.clock() - mark.clock()) / 1000);
      }
    }
  }

  private void pulse() {
    pulsedAt = cluster.timeline().now();
    if (!counts.isEmpty() || !lowMarks.isEmpty()) {
      say(counts + (lowMarks.isEmpty() ? "" : ", ms behind: " + lowMarks));
    }
    counts.clear();
    lowMarks.clear();
  }

  private void count(String what, long more) {
    if (more > 0) {
      counts.merge(what, more, Long::sum);
    }
  }

  private void note(String subject, String state) {
    if (!state.equals(states.put(subject, state))) {
      say(subject + " is " + state);
    }
  }

  private void say(String event) {
    out.accept(
        String.format(Locale.ROOT, "%10.6f %s", (cluster.timeline().now() - start) / 1e6, event));
  }
}
