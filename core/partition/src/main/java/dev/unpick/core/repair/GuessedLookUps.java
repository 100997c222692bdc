package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.scout.Signal;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Drafts actions on what a scout says that their look-ups will find. Like the other {@link
 * Guesses}, each holds this partition's low mark for as long as the notices say otherwise.
 */
final class GuessedLookUps {
  /** Each recorded read, and the same with its predicted values. */
  private record Guess(String key, List<Reads.Remote> recorded, List<Reads.Remote> predicted) {}

  private final History history;
  private final RepairQueue queue;
  private final RemoteCellCache said;
  private final ChainSigns signs;

  /** The open guesses' actions. A new leader has no guess, and drafts each of them again. */
  private final PendingLog<Position> log;

  /** Confirmed guesses stay until the frontier has passed, since another notice may refute them. */
  private final TreeMap<Position, Guess> all = new TreeMap<>();

  private final TreeMap<Position, PendingLog.Entry<Position>> open = new TreeMap<>();

  GuessedLookUps(
      History history,
      Staging staging,
      int space,
      RepairQueue queue,
      Sweeps sweeps,
      RemoteCellCache said,
      ChainSigns signs) {
    this.history = history;
    this.queue = queue;
    this.said = said;
    this.signs = signs;
    log = new PendingLog<>(staging, space, Tables.Epoch.GUESSED_LOOK_UPS, Codec.POSITION);
    var inherited = new ArrayList<PendingLog.Entry<Position>>();
    log.recover(inherited::add);
    for (var entry : inherited) {
      sweeps.add(Sweep.at(entry.item()));
      log.release(entry);
    }
    sweeps.onFound(
        (position, noticed) -> {
          if (noticed) {
            signs.noticed();
          }
          compare(position);
        });
  }

  /** Only a recorded look-up is sure to be found by the sweeps of its notices. */
  void take(Signal.Prediction prediction) {
    Position position = prediction.position();
    Revised stored = history.get(position);
    if (stored == null || all.containsKey(position)) {
      return;
    }
    var guess = new Guess(stored.action().key(), new ArrayList<>(), new ArrayList<>());
    for (Reads.Remote read : stored.current().reads().remotes()) {
      for (Reads.Remote told : prediction.lookUps()) {
        long cells = read.mask() & told.mask();
        if (!read.cited()
            && cells != 0
            && read.partition() == told.partition()
            && read.row().equals(told.row())) {
          guess.recorded.add(read);
          guess.predicted.add(read.with(cells, told.values().only(cells)));
        }
      }
    }
    all.put(position, guess);
    said.remote().guess(position, guess.predicted);
    signs.followedLookUps();
    compare(position);
    if (open.containsKey(position)) {
      queue.add(guess.key, position, Visit.PLAIN);
    }
  }

  /** A notice has a sweep find each reader, so that is when a guess is compared. */
  private void compare(Position position) {
    Guess guess = all.get(position);
    if (guess == null) {
      return;
    }
    if (!isConfirmed(guess)) {
      open.computeIfAbsent(position, log::add);
    } else if (open.containsKey(position)) {
      log.release(open.remove(position));
      signs.confirmed();
    }
  }

  private boolean isConfirmed(Guess guess) {
    for (int at = 0; at < guess.recorded.size(); at++) {
      Reads.Remote predicted = guess.predicted.get(at);
      for (long rest = predicted.mask(); rest != 0; rest &= rest - 1) {
        int cell = Cells.first(rest);
        if (!predicted.values().get(cell).equals(said.of(guess.recorded.get(at), cell))) {
          return false;
        }
      }
    }
    return true;
  }

  boolean has(Position position) {
    return all.containsKey(position);
  }

  /** Every notice before a position has arrived. Returns whether that refutes a guess. */
  boolean refutedBy(Position safe) {
    forget(all.headMap(Position.min(safe, lowMark())));
    return !open.isEmpty() && !safe.isBefore(open.firstKey());
  }

  void withdrawAll() {
    var withdrawn = new TreeMap<>(all);
    forget(all);
    withdrawn.keySet().retainAll(open.keySet());
    withdrawn.forEach((position, guess) -> queue.add(guess.key, position, Visit.PLAIN));
    open.values().forEach(log::release);
    open.clear();
  }

  private void forget(Map<Position, Guess> some) {
    some.keySet().forEach(position -> said.remote().guess(position, List.of()));
    some.clear();
  }

  Position lowMark() {
    return open.isEmpty() ? Position.END : open.firstKey();
  }

  /** Call it before each seal. */
  void flush() {
    log.flush();
  }
}
