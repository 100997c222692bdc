package dev.unpick.oracle;

import static dev.unpick.oracle.Findings.Kind.UNLISTED_EFFECT;
import static dev.unpick.oracle.Findings.Kind.WRONG_RECORD;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One partition's share of a {@link ParallelReplay}. It takes two things on trust, which are both
 * checked later: the inputs that calls were offered, and what actions that no repair revised saw at
 * earlier points. A revised action waits for the true past.
 */
final class PartitionReplay implements World.Lookback {
  private static final long POLL_NANOS = 50_000;

  /** An action that the serial order has a use for, as it was played here. */
  record Played(Subject subject, Judgement right) {}

  private final Feed feed;
  private final World shared;
  private final Player player;
  private final List<PartitionReplay> all;
  private final Findings findings;
  private final List<Reads.Remote> trusted = new ArrayList<>();
  private @Nullable Revised upcoming;
  private boolean trusting;

  /** Every action of this partition before it has been applied. */
  private volatile Position reached = Position.START;

  PartitionReplay(
      Feed feed,
      World shared,
      Function<World, Player> players,
      List<PartitionReplay> all,
      Findings findings) {
    this.feed = feed;
    this.shared = shared;
    this.all = all;
    this.findings = findings;
    this.player = players.apply(new World(shared, this));
    advance();
  }

  Audit audit() {
    return player.audit();
  }

  /** Plays the actions up to a clock value. The other partitions must be doing the same. */
  List<Played> playThrough(long clock) {
    var played = new ArrayList<Played>();
    try {
      for (Revised entry = upcoming; entry != null && reached.clock() <= clock; entry = advance()) {
        Run first = entry.action().run();
        boolean called = entry.action().origin() instanceof Origin.Called;
        var subject =
            new Subject(feed.partition(), entry, called ? entry.offered() : first.input());
        trusting = entry.revisions().isEmpty();
        if (trusting) {
          trusted.addAll(first.reads().remotes());
        }
        Judgement right = player.play(subject);
        if (Replay.concerns(subject, right.run())) {
          played.add(new Played(subject, right));
        }
      }
      return played;
    } catch (RuntimeException | Error e) {
      // The others must not wait for this one.
      reached = Position.END;
      throw e;
    }
  }

  /** Call it when all partitions have played through the same clock value. */
  void checkTrustedReads() {
    for (Reads.Remote read : trusted) {
      Cells past = shared.at(read.partition(), read.row(), read.point());
      if (!World.agree(past, read.values(), read.mask())) {
        findings.add(UNLISTED_EFFECT, 1, () -> "never revised, and read " + read + ", not " + past);
      }
    }
    trusted.clear();
  }

  @Override
  public boolean stillShows(Reads.Remote read) {
    return trusting || World.Lookback.super.stillShows(read);
  }

  @Override
  public Cells at(int partition, RowRef row, Position point) {
    if (partition == feed.partition()) {
      return shared.at(partition, row, point);
    }
    // Waiting only for earlier actions cannot go round in a circle.
    boolean earlier = !reached.isBefore(point);
    // A thousand that poll at the first pace would leave no core to the one that they wait for.
    for (int polls = 1; earlier && all.get(partition - 1).reached.isBefore(point); ) {
      LockSupport.parkNanos(polls * POLL_NANOS);
      polls = Math.min(2 * polls, Math.ceilDiv(all.size(), 4));
    }
    Cells past = earlier ? shared.watched().at(partition, row, point) : null;
    if (past == null) {
      findings.add(WRONG_RECORD, 1, () -> reached + " cannot have seen " + row + " at " + point);
      return Cells.EMPTY;
    }
    return past;
  }

  private @Nullable Revised advance() {
    upcoming = feed.next();
    reached = upcoming == null ? Position.END : upcoming.action().position();
    return upcoming;
  }
}
