package dev.unpick.node.replica;

import dev.unpick.model.Enums;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.node.replica.Capacity.Sign;
import dev.unpick.node.replica.LeaderShares.Fellow;
import dev.unpick.node.replica.LeaderShares.Standing;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How quick, how warm and how laden this node and its fellows are, as they tell each other each
 * second. A node is slow only beside the fellows that it hears, so a cluster that is slow all over
 * moves no leader. Thread-safe.
 */
final class Paces {
  private static final Logger LOG = LoggerFactory.getLogger(Paces.class);

  static final String PAUSED = "Its node is paused much of the time, and others are not";
  static final String SLOW_DISK = "Its disk is much slower than the other replicas'";
  static final String WITHHELD =
      "Its machine's host withholds much of its CPU time, and the others' do not";

  /** On a busy machine the warm-up may never end. */
  static final int COLD_ROUNDS = 20;

  /** After this many, one node is as warm as another. */
  static final int YOUNG_ROUNDS = 60;

  private static final long SLOW_WRITE_NANOS = Duration.ofMillis(20).toNanos();
  private static final int SLOW_DISK_TIMES = 4;
  private static final int FRESH_ROUNDS = 4;

  /** An idle disk shows nothing, and is given another chance after this many rounds. */
  private static final int WRITE_ROUNDS = 10;

  /**
   * A machine's speed beside its quickest fellow's, in hundredths, up to which it leads none, one
   * and two thirds of its share.
   */
  private static final int[] SPEED_STEPS = {25, 55, 65};

  /** A write time of 0 is unknown. */
  private record Pace(
      boolean quick,
      boolean warm,
      long writeNanos,
      int grantedPercent,
      long startedMillis,
      Standing standing,
      long round) {}

  private final PauseMeter pauses;
  private final StealMeter steal;
  private final long startedMillis;
  private final Supplier<Standing> standing;
  private final Capacity capacity = new Capacity();
  private final Map<String, Pace> peers = new ConcurrentHashMap<>();
  private volatile Map<String, Pace> fellows = Map.of();
  private volatile @Nullable String problem;
  private volatile @Nullable String trouble;
  private volatile BooleanSupplier warmedUp = () -> true;
  private volatile long round;
  private volatile long writeNanos;
  private volatile long lastWriteNanos;
  private long lastWriteRound;

  Paces(PauseMeter pauses, StealMeter steal, long startedMillis, Supplier<Standing> standing) {
    this.standing = standing;
    this.steal = steal;
    this.startedMillis = startedMillis;
    this.pauses = pauses;
  }

  void coldUntil(BooleanSupplier done) {
    warmedUp = done;
  }

  /**
   * Once a second, from one thread.
   *
   * @param quickestWrite to a log, since the last time
   * @param hasSlowLog whether others keep committing one of its logs' entries without it
   * @param members the other nodes of its groups
   */
  void keepUp(OptionalLong quickestWrite, boolean hasSlowLog, Set<String> members) {
    long now = round + 1;
    round = now;
    peers.values().removeIf(pace -> now - pace.round > FRESH_ROUNDS);
    var heard = new HashMap<>(peers);
    heard.keySet().retainAll(members);
    if (fellows.keySet().stream().anyMatch(it -> members.contains(it) && !heard.containsKey(it))) {
      capacity.isNeeded();
    }
    fellows = Map.copyOf(heard);
    noteWrite(quickestWrite, now);
    Sign paused = pauses.takeSign();
    if (!heard.isEmpty()) {
      judge(paused, hasSlowLog, heard.size() < Math.max(2, members.size()));
    }
  }

  private void judge(Sign paused, boolean hasSlowLog, boolean lacksFellows) {
    long own = writeNanos;
    Predicate<Pace> isQuicker = it -> it.writeNanos > 0 && it.writeNanos * SLOW_DISK_TIMES <= own;
    boolean hasSlowDisk = hasSlowLog || (own >= SLOW_WRITE_NANOS && areMost(isQuicker));
    boolean pausesAlone = paused != Sign.WELL && areMost(Pace::quick);
    boolean pausesCount = pausesAlone && !steal.explains(pauses.lastExcess());
    Sign sign = hasSlowDisk ? Sign.SICK : pausesCount ? paused : Sign.WELL;
    if (sign == Sign.SICK && !hasSlowDisk && lacksFellows) {
      sign = Sign.SLOW; // It may only have taken over too many.
    }
    if (capacity.thirds() == 1
        && fellows.values().stream().noneMatch(it -> it.standing.thirds() == Capacity.FULL)) {
      capacity.holdOn();
    }
    int granted = grantedThirds(steal.grantedPercent());
    int before = capacity.thirds();
    boolean isBusy =
        standing.get().busy() || fellows.values().stream().anyMatch(it -> it.standing.busy());
    capacity.judge(sign, granted, isBusy);
    if (capacity.thirds() != before) {
      LOG.info(
          "This node can carry {} thirds of its share of leaders. Pauses: {}. Its disk is {}, and"
              + " its host grants {}% of the time that it wants",
          capacity.thirds(),
          Enums.word(paused),
          hasSlowDisk ? "slow" : "quick enough",
          steal.grantedPercent());
    }
    if (capacity.thirds() > 0) {
      problem = null;
    } else if (sign == Sign.WELL) {
      problem = granted == 0 ? WITHHELD : null;
    } else {
      problem = hasSlowDisk ? SLOW_DISK : PAUSED;
    }
    // With fewer leaders it has time to spare, though its host is no better.
    boolean isWithheld =
        granted < Capacity.FULL || (WITHHELD.equals(trouble) && steal.isConsiderable());
    trouble = isWithheld ? WITHHELD : pausesAlone ? PAUSED : null;
  }

  /** Whether a replica's problem is one of these, which have lasted for two rounds at least. */
  static boolean isSlowness(String problem) {
    return List.of(PAUSED, SLOW_DISK, WITHHELD).contains(problem);
  }

  private int grantedThirds(int own) {
    int best = fellows.values().stream().mapToInt(Pace::grantedPercent).max().orElse(0);
    int thirds = Capacity.FULL;
    while (thirds > 0 && 100 * own <= SPEED_STEPS[thirds - 1] * best) {
      thirds--;
    }
    return thirds;
  }

  private void noteWrite(OptionalLong quickestWrite, long now) {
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
    Standing own = standing.get();
    return new Encoder()
        .flag(pauses.isQuick())
        .flag(isWarm())
        .number(lastWriteNanos)
        .number(steal.grantedPercent())
        .number(startedMillis())
        .number(own.leaders())
        .number(own.due())
        .number(own.thirds())
        .flag(own.busy())
        .toBytes();
  }

  void heard(String peer, byte[] pace) {
    var in = new Decoder(pace);
    peers.put(
        peer,
        new Pace(
            in.flag(),
            in.flag(),
            in.number(),
            (int) in.number(),
            in.number(),
            new Standing((int) in.number(), (int) in.number(), (int) in.number(), in.flag()),
            round));
  }

  /** When this node started, or 0 if that was long ago. A slow one counts as the youngest. */
  long startedMillis() {
    if (pauses.isSlow() || 2 * capacity.thirds() < Capacity.FULL) {
      return Long.MAX_VALUE;
    }
    return round < YOUNG_ROUNDS ? startedMillis : 0;
  }

  /** The same of a fellow, and 0 if it has not said. */
  long startedMillis(String peer) {
    Pace pace = peers.get(peer);
    return pace == null ? 0 : pace.startedMillis;
  }

  /** The quickest of its log's writes in the last two seconds that had any, or 0. */
  long writeNanos() {
    return writeNanos;
  }

  /** See {@link Capacity}. */
  int capacity() {
    return capacity.thirds();
  }

  /** Those that it has heard lately. */
  Map<String, Fellow> fellows() {
    var all = new HashMap<String, Fellow>();
    boolean isWarm = isWarm();
    fellows.forEach((node, pace) -> all.put(node, new Fellow(pace.standing, isWarm && !pace.warm)));
    return all;
  }

  /** What keeps this node from running as freely as its fellows, even if it still leads. */
  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  /** Why this node should lead nothing, if it is that slow. */
  @Nullable String problem() {
    return problem;
  }

  private boolean isWarm() {
    return round >= COLD_ROUNDS || warmedUp.getAsBoolean();
  }

  /** Those that are down do not count: with a zone lost, the leaders have most need to move. */
  private boolean areMost(Predicate<Pace> test) {
    Collection<Pace> heard = fellows.values();
    return heard.stream().filter(test).count() > heard.size() / 2;
  }
}
