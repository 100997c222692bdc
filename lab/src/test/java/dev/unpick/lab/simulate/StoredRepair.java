package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.Settings;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A whole cluster, stopped in the middle of a repair.
 *
 * @param logs what each group had committed
 * @param received what the receivers had acted on
 */
record StoredRepair(long stoppedAt, List<List<Batch>> logs, List<Attempt> received) {
  static final Control.Author OPERATOR = new Control.Author("operator", "A test", "");

  /**
   * Writes one of the {@link Market} with the release that it is compiled against. The arguments
   * are a file, a seed, whether the repair is applied, and how many microseconds after the order
   * the cluster stops.
   */
  public static void main(String[] args) throws IOException {
    var dice = new Dice(Long.parseLong(args[1]), "stored");
    MemoryCluster cluster = start(dice);
    List<List<Batch>> logs = logsOf(cluster);
    trade(cluster, dice, "before", 400_000);
    var revoke = new Ruling.Revoke(Market.AGENT, 0, Long.MAX_VALUE);
    cluster
        .coordinator()
        .submit(
            new Control.Revoke(OPERATOR, List.of(revoke), Boolean.parseBoolean(args[2])), _ -> {});
    trade(cluster, dice, "during", Long.parseLong(args[3]));
    write(cluster, logs, Path.of(args[0]));
  }

  /** They grow with each commit from now on. */
  static List<List<Batch>> logsOf(MemoryCluster cluster) {
    var logs = new ArrayList<List<Batch>>();
    cluster.groups().forEach(_ -> logs.add(new ArrayList<>()));
    cluster.onCommit((group, batch) -> logs.get(group).add(batch));
    return logs;
  }

  static void write(MemoryCluster cluster, List<List<Batch>> logs, Path path) throws IOException {
    var out = new Encoder().number(cluster.timeline().now());
    out.list(logs, (o, log) -> o.list(log, BatchCodec.BATCH.writer()));
    out.list(cluster.receivers().log(), (o, attempt) -> o.text(Json.write(attempt)));
    try (var file = new GZIPOutputStream(Files.newOutputStream(path))) {
      file.write(out.toBytes());
    }
  }

  static StoredRepair read(InputStream file) throws IOException {
    var in = new Decoder(new GZIPInputStream(file).readAllBytes());
    return new StoredRepair(
        in.number(),
        in.list(log -> log.list(BatchCodec.BATCH.reader())),
        in.list(attempt -> received(attempt.text())));
  }

  /** Earlier releases' attempts had a flag in place of their turn. A receiver needs neither. */
  private static Attempt received(String json) {
    ObjectNode attempt = Json.read(json, ObjectNode.class).put("turn", "LIVE");
    attempt.remove("retry");
    return Json.read(Json.write(attempt), Attempt.class);
  }

  /** The cluster a second later, with today's code and no leader that has run yet. */
  MemoryCluster restart(Dice dice) {
    return restartIn(start(dice));
  }

  /** The cluster is a new one with the same services. */
  MemoryCluster restartIn(MemoryCluster cluster) {
    long passed = stoppedAt - cluster.timeline().now();
    cluster.timeline().jump(Duration.of(passed, ChronoUnit.MICROS).plusSeconds(1));
    for (Group group : cluster.groups()) {
      group.stop(0);
      logs.get(group.number()).forEach(group.store()::apply);
      group.start();
    }
    received.forEach(cluster.receivers()::attempt);
    return cluster;
  }

  static void trade(MemoryCluster cluster, Dice dice, String name, long micros) {
    long end = cluster.timeline().now() + micros;
    for (int request = 0; cluster.timeline().now() < end; request++) {
      Market.request(cluster, dice, name + request);
      long gap = Math.min(dice.around(4000), end - cluster.timeline().now());
      cluster.timeline().runFor(Duration.of(gap, ChronoUnit.MICROS));
    }
  }

  static MemoryCluster start(Dice dice) {
    return start(dice, Settings.defaults("market").cacheEntries());
  }

  static MemoryCluster start(Dice dice, int cacheEntries) {
    Settings usual = Settings.defaults("market");
    var settings =
        new Settings(
            usual.cluster(), usual.retention(), cacheEntries, dice.oneOf(1, 2, 8), () -> {});
    var cluster = MemoryCluster.start(Market.catalog(), settings);
    cluster.setConditions(
        new Weather(dice, EnumSet.of(Feature.SLOW_LINKS, Feature.REORDERING), cluster));
    return cluster;
  }
}
