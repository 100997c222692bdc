package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.examples.tidewell.Tariffs;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight.RewrittenLine;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.sdk.Field;
import dev.unpick.terminal.RepairText;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Follows how much of the night is right while a service is down, by reading it as a client. */
final class DamageWatch implements AutoCloseable {
  private static final String READER = "staff-reader";
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final int LINES_PER_SAMPLE = 1000;

  /**
   * Live traffic adds a trickle for as long as the outage lasts, so the count never stands still.
   */
  private static final double ALL_BUT_THE_TRICKLE = 0.99;

  private record Sample(List<CompletableFuture<Boolean>> lines, CompletableFuture<Boolean> tariff) {
    double linesRight() {
      return lines.stream().filter(CompletableFuture::join).count() / (double) lines.size();
    }
  }

  private final Testbed bed;
  private final String down;
  private final UnpickClient client;
  private final List<RewrittenLine> lines;
  private final Tariffs tariffs;
  private final JsonNode spoiltTariff;
  private final SplittableRandom random = new SplittableRandom();

  // By time.
  private final TreeMap<Long, Long> published = new TreeMap<>();
  private final TreeMap<Long, Sample> samples = new TreeMap<>();

  /** Make it before the service goes down. */
  DamageWatch(Testbed bed, NightWorkload workload, String down) {
    this.bed = bed;
    this.down = down;
    client = bed.access().connect().connect();
    lines = workload.night().rewrittenLines();
    tariffs = workload.firm().regions().getFirst().tariffs();
    spoiltTariff =
        Objects.requireNonNull(bed.read(tariffs.table, Firm.BAD_ZONE)).path(tariffs.perKilo.name());
  }

  /** Takes each poll of the repair, from the order to the end of the outage. */
  void note(RepairView repair) {
    long now = Span.nowMicros();
    published.put(now, RepairText.sum(repair, Tally::published));
    if (samples.isEmpty() || !Span.starting(samples.lastKey(), PERIOD).contains(now)) {
      var some = random.ints(LINES_PER_SAMPLE, 0, lines.size()).mapToObj(lines::get);
      samples.put(
          now,
          new Sample(
              some.map(this::isRight).toList(),
              read(tariffs.perKilo, Firm.BAD_ZONE, value -> !value.equals(spoiltTariff))));
    }
  }

  private CompletableFuture<Boolean> isRight(RewrittenLine line) {
    return read(
        line.orders().price,
        line.key(),
        price -> new BigDecimal(price.asText()).compareTo(line.rightPrice()) == 0);
  }

  private CompletableFuture<Boolean> read(Field<?> field, String key, Predicate<JsonNode> isRight) {
    if (field.table().service().equals(down)) {
      return CompletableFuture.completedFuture(false);
    }
    return client
        .get(bed.token(READER), Request.get(field.table().service(), field.table().name(), key))
        .thenApply(
            found -> isRight.test(Objects.requireNonNull(found.fields()).path(field.name())));
  }

  void report(long orderMicros, Figures figures) {
    long all = published.lastEntry().getValue();
    long rightAt =
        published.entrySet().stream()
            .filter(poll -> all > 0 && poll.getValue() >= ALL_BUT_THE_TRICKLE * (double) all)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(published.lastKey());
    Sample then = samples.ceilingEntry(Math.min(rightAt, samples.lastKey())).getValue();
    figures
        .put("rest_right_s", all == 0 ? null : new Span(orderMicros, rightAt).seconds())
        .put("lines_right_share", then.linesRight())
        .put("tariff_right", then.tariff.join())
        .put("published_in_outage", all)
        .put(
            "outage_series",
            samples.entrySet().stream()
                .map(
                    it ->
                        List.of(
                            new Span(orderMicros, it.getKey()).seconds(),
                            published.floorEntry(it.getKey()).getValue(),
                            it.getValue().linesRight()))
                .toList());
  }

  @Override
  public void close() {
    client.close();
  }
}
