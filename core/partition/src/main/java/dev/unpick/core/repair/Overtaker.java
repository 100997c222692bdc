package dev.unpick.core.repair;

import dev.unpick.core.control.Overtaking;
import dev.unpick.core.history.History;
import dev.unpick.core.replay.Visits;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an attempt keeps in one partition if it is {@link Overtaking} another: all that it has used.
 */
final class Overtaker {
  private static final int MAX_VISITS = 10 * Overtaking.MAX_ACTIONS;

  private final History history;
  private final Drafts drafts;
  private final Register<Overtaking> overtaking;
  private final Register<List<Overtaking.Obstacle>> obstacles;
  private final Timelines<Boolean, Boolean> judged;
  private final Register<Long> visits;
  private final Register<Long> askCount;

  // What has yet to be compared with the attempt ahead.
  private final Set<Position> fresh = new TreeSet<>();
  private long asksCompared;

  /** Whether all has been compared while the attempt ahead stood still. */
  private boolean comparedAtRest;

  Overtaker(Staging staging, int space, History history, Drafts drafts) {
    this.history = history;
    this.drafts = drafts;
    overtaking =
        staging.register(space, Tables.Epoch.OVERTAKING, Overtaking.CODEC, Overtaking.NONE);
    obstacles =
        staging.register(
            space,
            Tables.Epoch.OBSTACLES,
            new Codec<>(
                (out, all) -> out.list(all, Encoder::constant),
                in -> in.list(Overtaking.Obstacle::read)),
            List.of());
    judged =
        new Timelines<>(staging, space, Tables.Epoch.JUDGED, Encoder::flag, Timelines.NO_VALUE);
    visits = staging.register(space, Tables.Epoch.VISITS, Codec.NUMBER, 0L);
    askCount = staging.register(space, Tables.Epoch.ASK_COUNT, Codec.NUMBER, 0L);
  }

  /** Call it for each directive up to the first that applies the attempt. */
  void follow(Overtaking next) {
    if (!next.equals(overtaking.get())) {
      overtaking.setLazily(next);
    }
  }

  /** The epoch that it overtakes, or 0. */
  long ahead() {
    return overtaking.get().ahead();
  }

  /** Whether it overtakes, and has had anything to do here. */
  boolean hasVisited() {
    return visits.get() + askCount.get() > 0;
  }

  /** An action that it leaves as published counts too, since the other may have a draft of it. */
  void judged(Visits made) {
    if (ahead() != 0) {
      made.forEachJudged((position, _) -> reached(position));
      made.emptyPositions().forEach(this::reached);
    }
  }

  /** So does a position with no action, since the other's draft may make a call there. */
  void reached(Position position) {
    if (ahead() != 0) {
      judged.put(true, position, 1, true);
      fresh.add(position);
      visits.set(visits.get() + 1);
    }
  }

  /** An order about a call that only the other makes would be lost if it came first. */
  void ordered(List<VerdictLog.Entry> verdicts, long horizon) {
    if (ahead() != 0
        && verdicts.stream()
            .map(it -> it.verdict().action().position())
            .anyMatch(it -> !it.isLive() && it.clock() >= horizon && history.get(it) == null)) {
      obstacles.set(List.of(Overtaking.Obstacle.SHARED_VALUE));
    }
  }

  void asked() {
    if (ahead() != 0) {
      askCount.set(askCount.get() + 1);
    }
  }

  /** Null unless it has given up. Its drafts may then rest on values of no history. */
  Overtaking.@Nullable Obstacle obstacle() {
    return obstacles.get().isEmpty() ? null : obstacles.get().getFirst();
  }

  /** Whether nothing here keeps it from publishing. */
  boolean isClear() {
    return obstacle() == null && (comparedAtRest || !hasVisited());
  }

  /**
   * Compares what is new with the attempt ahead, and everything once that has come to rest. Call it
   * before each seal. Returns whether the outcome has changed.
   */
  boolean compare(UsedCells own, Collisions ahead, boolean atRest) {
    if (obstacle() != null) {
      return false;
    }
    boolean anew = atRest && !comparedAtRest;
    if (anew) {
      comparedAtRest = true;
      forEachJudged(fresh::add);
      asksCompared = 0;
    }
    if (visits.get() + askCount.get() > MAX_VISITS) {
      obstacles.set(List.of(Overtaking.Obstacle.TOO_LARGE));
    } else if (collides(own, ahead)) {
      obstacles.set(List.of(Overtaking.Obstacle.SHARED_VALUE));
    }
    fresh.clear();
    return anew || obstacle() != null;
  }

  private boolean collides(UsedCells own, Collisions ahead) {
    boolean hasNews = !fresh.isEmpty() || asksCompared < askCount.get();
    asksCompared = askCount.get();
    if (hasNews && ahead.ofCells(own)) {
      return true;
    }
    for (Position position : fresh) {
      Revised before = history.get(position);
      Revised after = drafts.drafted(position);
      Run published = before == null ? Run.CANCELLED : before.current();
      if (ahead.ofPlace(position)
          || (after != null && ahead.ofAction(after.action(), published, after.current()))) {
        return true;
      }
    }
    return false;
  }

  void forEachKey(Consumer<String> visitor) {
    forEachJudged(
        position -> {
          var action = drafts.action(position);
          if (action != null) {
            visitor.accept(action.key());
          }
        });
  }

  /** It has published, and release 0.5.0 had let it share keys with the attempt ahead. */
  void handOver(long epoch, Rebaser ahead) {
    forEachJudged(position -> ahead.take(epoch, position, overtaking.get().settled()));
  }

  private void forEachJudged(Consumer<Position> visitor) {
    for (var item = judged.next(true, Position.START, 1);
        item != null;
        item = judged.next(true, item.position(), 1)) {
      visitor.accept(item.position());
    }
  }
}
