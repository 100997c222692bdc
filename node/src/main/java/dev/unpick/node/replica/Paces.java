package dev.unpick.node.replica;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How quick and how warm this node and its fellows are, as they tell each other each second. A node
 * is slow only beside most of the fellows that it hears, so a cluster that is slow all over moves
 * no leader. Thread-safe.
 */
final class Paces {
  static final String PAUSED = "Its node is paused much of the time, and others are not";
  static final String SLOW_DISK = "Its disk is much slower than the other replicas'";

  /** On a busy machine the warm-up may never end. */
  static final int COLD_ROUNDS = 20;

  /** After this many, one node is as warm as another. */
  static final int YOUNG_ROUNDS = 60;

  private static final long SLOW_WRITE_NANOS = Duration.ofMillis(20).toNanos();
  private static final int SLOW_DISK_TIMES = 4;
  private static final int FRESH_ROUNDS = 4;

  /** An idle disk shows nothing, and is given another chance after this many rounds. */
  private static final int WRITE_ROUNDS = 10;

  /** A write time of 0 is unknown. */
  private record Pace(
      boolean quick, boolean warm, long writeNanos, long startedMillis, long round) {}

  private final PauseMeter pauses;
  private final StealMeter steal;
  private final long startedMillis;
  private final Map<String, Pace> fellows = new ConcurrentHashMap<>();
  private volatile BooleanSupplier warmedUp = () -> true;
  private volatile long round;
  private volatile long writeNanos;
  private long lastWriteNanos;
  private long lastWriteRound;

  Paces(PauseMeter pauses, StealMeter steal, long startedMillis) {
    this.steal = steal;
    this.startedMillis = startedMillis;
    this.pauses = pauses;
  }

  void coldUntil(BooleanSupplier done) {
    warmedUp = done;
  }

  /** Once a second, from one thread, with the quickest write since the last time. */
  void keepUp(OptionalLong quickestWrite) {
    long now = round + 1;
    round = now;
    fellows.values().removeIf(pace -> now - pace.round > FRESH_ROUNDS);
    if (quickestWrite.isPresent()) {
      // It takes two rounds.
      writeNanos = Math.min(lastWriteNanos, quickestWrite.getAsLong());
      lastWriteNanos = quickestWrite.getAsLong();
      lastWriteRound = now;
    } else if (now - lastWriteRound >= WRITE_ROUNDS) {
      writeNanos = 0;
      lastWriteNanos = 0;
    }
  }

  byte[] own() {
    return new Encoder()
        .flag(pauses.isQuick() && steal.isQuick())
        .flag(isWarm())
        .number(writeNanos)
        .number(startedMillis())
        .toBytes();
  }

  void heard(String peer, byte[] pace) {
    var in = new Decoder(pace);
    fellows.put(peer, new Pace(in.flag(), in.flag(), in.number(), in.number(), round));
  }

  /** When this node started, or 0 if that was long ago. A slow one counts as the youngest. */
  long startedMillis() {
    if (pauses.isSlow() || steal.isSlow()) {
      return Long.MAX_VALUE;
    }
    return round < YOUNG_ROUNDS ? startedMillis : 0;
  }

  /** The same of a fellow, and 0 if it has not said. */
  long startedMillis(String peer) {
    Pace pace = fellows.get(peer);
    return pace == null ? 0 : pace.startedMillis;
  }

  /** The quickest of its log's writes in the last two seconds that had any, or 0. */
  long writeNanos() {
    return writeNanos;
  }

  /** Whether that node is still warming up, and this one is not. */
  boolean isColder(String peer) {
    return isWarm() && count(List.of(peer), pace -> !pace.warm) > 0;
  }

  /** Why this node should not lead these members, if it is slow beside them. */
  @Nullable String problem(List<String> members) {
    if ((pauses.isSlow() || steal.isSlow()) && areMost(members, Pace::quick)) {
      return steal.isSlow()
          ? "Its machine's host withholds much of its CPU time, and the others' do not"
          : PAUSED;
    }
    long own = writeNanos;
    Predicate<Pace> isQuicker = it -> it.writeNanos > 0 && it.writeNanos * SLOW_DISK_TIMES <= own;
    return own >= SLOW_WRITE_NANOS && areMost(members, isQuicker) ? SLOW_DISK : null;
  }

  private boolean isWarm() {
    return round >= COLD_ROUNDS || warmedUp.getAsBoolean();
  }

  /** Those that are down do not count: with a zone lost, the leaders have most need to move. */
  private boolean areMost(List<String> members, Predicate<Pace> test) {
    return count(members, test) > count(members, _ -> true) / 2;
  }

  private long count(List<String> peers, Predicate<Pace> test) {
    return peers.stream().map(fellows::get).filter(Objects::nonNull).filter(test).count();
  }
}
