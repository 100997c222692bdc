package dev.unpick.lab.load;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.unpick.model.api.Problem;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** How long requests took, and how many writes were acknowledged, in tenths of a second. */
public final class Latencies {
  private static final long BUCKET_MICROS = 100_000;
  private static final long LONGEST_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Writes that end so were rightly refused, and are owed no acknowledgement. */
  private static final Set<Problem> TURNED_DOWN = Set.of(Problem.REJECTED, Problem.REVOKED);

  private final Map<Long, Bucket> buckets = new ConcurrentHashMap<>();

  private record Bucket(
      Histogram clear, Histogram nearDamage, LongAdder scheduled, LongAdder acknowledged) {}

  /**
   * One second of a run.
   *
   * @param second from the moment that the caller chose, such as the revocation
   * @param nearDamageP99Ms of the requests aimed at damaged rows, which the other figures leave out
   */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  public record Second(
      long second, long writes, double p50Ms, double p99Ms, double maxMs, double nearDamageP99Ms) {}

  /** One bucket, for another process. The histograms are in HdrHistogram's text form. */
  public record Tenth(
      long fromMicros, String clear, String nearDamage, long scheduled, long acknowledged) {}

  /** Call it once all requests have ended. */
  public List<Tenth> tenths() {
    return buckets.entrySet().stream()
        .map(
            one ->
                new Tenth(
                    one.getKey() * BUCKET_MICROS,
                    encode(one.getValue().clear()),
                    encode(one.getValue().nearDamage()),
                    one.getValue().scheduled().sum(),
                    one.getValue().acknowledged().sum()))
        .toList();
  }

  /** Adds another sender's requests, whose clock must agree with this one. */
  public void include(List<Tenth> tenths) {
    for (Tenth tenth : tenths) {
      Bucket bucket = bucket(tenth.fromMicros());
      bucket.clear().add(decode(tenth.clear()));
      bucket.nearDamage().add(decode(tenth.nearDamage()));
      bucket.scheduled().add(tenth.scheduled());
      bucket.acknowledged().add(tenth.acknowledged());
    }
  }

  /** Latency counts at the time that a request was due, and an acknowledgement when it came. */
  void record(long dueMicros, long endedMicros, boolean nearDamage, Gateway.Result result) {
    recordLatency(dueMicros, endedMicros, nearDamage);
    if (result instanceof Gateway.Saved) {
      bucket(endedMicros).acknowledged().increment();
    }
    if (!(result instanceof Gateway.Refused refused && TURNED_DOWN.contains(refused.problem()))) {
      bucket(dueMicros).scheduled().increment();
    }
  }

  public void recordLatency(long dueMicros, long endedMicros, boolean nearDamage) {
    Bucket due = bucket(dueMicros);
    (nearDamage ? due.nearDamage() : due.clear())
        .recordValue(Math.clamp(endedMicros - dueMicros, 0, LONGEST_MICROS));
  }

  /** Of the requests that were due in a span and not aimed at damaged rows. */
  public double percentileMillis(Span span, double percentile) {
    return percentile(span, Bucket::clear, percentile);
  }

  /** Of the requests that were due in a span and aimed at damaged rows. */
  public double nearDamagePercentileMillis(Span span, double percentile) {
    return percentile(span, Bucket::nearDamage, percentile);
  }

  /**
   * Acknowledged over scheduled writes, in the worst second of a span, wherever that begins. A
   * shorter span is extended to a second.
   */
  public double leastSecondShare(Span span) {
    long first = span.fromMicros() / BUCKET_MICROS;
    long last = Math.max(first, Math.ceilDiv(span.toMicros() - 1_000_000, BUCKET_MICROS));
    double least = 1;
    for (long index = first; index <= last; index++) {
      Span second = Span.starting(index * BUCKET_MICROS, Duration.ofSeconds(1));
      long scheduled = within(second).mapToLong(bucket -> bucket.scheduled().sum()).sum();
      if (scheduled > 0) {
        least = Math.min(least, writesPerSecond(second) / (double) scheduled);
      }
    }
    return Math.round(1000 * least) / 1000.0;
  }

  public long writesPerSecond(Span span) {
    long writes = within(span).mapToLong(bucket -> bucket.acknowledged().sum()).sum();
    return writes * 1_000_000 / (BUCKET_MICROS * indexes(span).count());
  }

  /** The whole seconds of a span, counted from an origin. */
  public List<Second> series(Span span, long originMicros) {
    long origin = originMicros - originMicros % BUCKET_MICROS;
    return LongStream.range(
            Math.ceilDiv(span.fromMicros() - origin, 1_000_000),
            Math.floorDiv(span.toMicros() - origin, 1_000_000))
        .mapToObj(
            second -> {
              Span one = Span.starting(origin + second * 1_000_000, Duration.ofSeconds(1));
              return new Second(
                  second,
                  writesPerSecond(one),
                  percentileMillis(one, 50),
                  percentileMillis(one, 99),
                  percentileMillis(one, 100),
                  percentile(one, Bucket::nearDamage, 99));
            })
        .toList();
  }

  private double percentile(Span span, Function<Bucket, Histogram> kind, double percentile) {
    var sum = new Histogram(LONGEST_MICROS, 2);
    within(span).map(kind).forEach(sum::add);
    return Math.round(sum.getValueAtPercentile(percentile) / 100.0) / 10.0;
  }

  private Stream<Bucket> within(Span span) {
    return indexes(span).mapToObj(index -> bucket(index * BUCKET_MICROS));
  }

  /** The buckets that a span touches: one at least. */
  private static LongStream indexes(Span span) {
    long first = span.fromMicros() / BUCKET_MICROS;
    return LongStream.rangeClosed(first, Math.max(first, (span.toMicros() - 1) / BUCKET_MICROS));
  }

  private Bucket bucket(long micros) {
    return buckets.computeIfAbsent(
        micros / BUCKET_MICROS,
        _ -> new Bucket(histogram(), histogram(), new LongAdder(), new LongAdder()));
  }

  private static String encode(Histogram histogram) {
    var bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(bytes);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
  }

  private static Histogram decode(String text) {
    try {
      return Histogram.fromString(text);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("A sender's latencies are damaged", e);
    }
  }

  private static Histogram histogram() {
    return new AtomicHistogram(LONGEST_MICROS, 2);
  }
}
