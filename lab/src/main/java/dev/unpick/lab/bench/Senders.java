package dev.unpick.lab.bench;

import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.Latencies;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Machines that each send an equal share of a run's ordinary traffic. The run is number 0, and
 * alone sends what is aimed at the damage. The others get this record as a file.
 *
 * @param rate of all of them together
 */
record Senders(int count, int regions, Firm.Size size, long seed, int rate) {
  static final String FILE = "senders.json";

  /** A sender stops once its folder has this file. */
  static final String STOP = "stop-sending";

  /** What one sender saw. Its acknowledgements are in a file of their own. */
  record Sent(
      List<Latencies.Tenth> latencies,
      Map<Problem, Long> refusals,
      long unserved,
      Map<String, Long> longestRefusalsMillis,
      long refusedAwayFromDamage) {}

  /** Call it before the run's folder is copied. */
  void announce(Path folder, Terminal terminal) throws IOException {
    Files.writeString(folder.resolve(FILE), Json.write(this));
    terminal.say(
"""
Copy cluster.yaml, %s and secrets from %s to each other sender.
As the nodes start, run there, with N from 1 to %d: unpick lab send FOLDER N\
"""
            .formatted(FILE, folder, count - 1));
  }

  /** One of the others' part. */
  void send(int number, Path folder, Access access, Terminal terminal) throws IOException {
    Hosts.awaitAnswers(access, terminal);
    int share = Math.ceilDiv(rate, count);
    var firm = new Firm(regions, size, seed + number);
    try (var traffic = Traffic.ofSender(number, access, firm, share)) {
      traffic.warmUp(share, Duration.ZERO, terminal::progress);
      LoadGenerator live = traffic.startOrdinary(share);
      terminal.say("Sending. The run says when to stop.");
      Hosts.awaitSignal(folder.resolve(STOP), terminal);
      live.close();
      traffic.acknowledgements().write(Sender.saved(folder, number));
      Files.writeString(Sender.seen(folder, number), Json.write(traffic.sent(live)));
    }
  }

  void askToStop(Terminal terminal) {
    terminal.say("The traffic is over. Create the file " + STOP + " in each sender's folder.");
  }

  /** Makes what the others saw part of the run's latencies, refusals and audit. */
  void collect(Path folder, Traffic traffic, LoadGenerator live, Terminal terminal)
      throws IOException {
    Sender.awaitFiles(folder, terminal);
    for (int number = 1; number < count; number++) {
      Sent sent = Json.read(Files.readString(Sender.seen(folder, number)), Sent.class);
      live.latencies().include(sent.latencies());
      traffic.include(sent, Acknowledgements.read(Sender.saved(folder, number)));
    }
  }
}
