package dev.unpick.oracle;

import static dev.unpick.oracle.Findings.Kind.UNLISTED_EFFECT;
import static dev.unpick.oracle.Findings.Kind.WRONG_CELL;
import static dev.unpick.oracle.Findings.Kind.WRONG_STATUS;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Revised;
import dev.unpick.oracle.PartitionReplay.Played;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shows quickly that a history is right, with a thread for each partition and by the same rules as
 * the serial replay. It goes a window of time at once, and then checks what the partitions took on
 * trust about each other.
 *
 * <p>If all of that holds, each action met just what it would meet in serial order, by induction on
 * position. If not, its counts mean little, since an error has not spread as it would have.
 */
final class ParallelReplay {
  private record Window(int partition, Iterator<Played> played) implements Replay.Source {
    @Override
    public @Nullable Revised next() {
      return played.hasNext() ? played.next().subject().recorded() : null;
    }
  }

  private final Survey survey;
  private final World world;
  private final Findings findings;
  private final Executor threads;
  private final List<PartitionReplay> partitions = new ArrayList<>();

  /** There must be a thread for each store, since they wait for each other. */
  ParallelReplay(
      Survey survey, Function<World, Player> players, Findings findings, Executor threads) {
    this.survey = survey;
    world = survey.newWorld(threads);
    this.findings = findings;
    this.threads = threads;
    for (Feed feed : survey.histories().feeds(Runnable::run)) {
      partitions.add(new PartitionReplay(feed, world, players, partitions, findings));
    }
  }

  /** Stops at the first window with a finding. */
  Report check(
      Consumer<Oracle.Effect> effects, @Nullable BiConsumer<Position, Call> callsInFlight) {
    List<Audit> audits = partitions.stream().map(PartitionReplay::audit).toList();
    Calls calls = survey.newCalls(findings, null);
    var serial = new Replay(survey.newSerials(), calls, audits.getFirst(), effects);
    List<List<Played>> previous = List.of();
    for (long end : world.watched().windowEnds()) {
      List<CompletableFuture<List<Played>>> playing =
          partitions.stream()
              .map(one -> CompletableFuture.supplyAsync(() -> one.playThrough(end), threads))
              .toList();
      putInOrder(serial, previous);
      previous = playing.stream().map(CompletableFuture::join).toList();
      Feed.onEach(
          survey.histories().stores(),
          threads,
          (number, _) -> partitions.get(number - 1).checkTrustedReads());
      world.watched().passed(end);
      if (!findings.isEmpty()) {
        return Audit.report(findings, audits);
      }
    }
    putInOrder(serial, previous);
    calls.checkAllRan(callsInFlight);
    survey.compare(world, threads, (_, row, _, _) -> findings.add(WRONG_CELL, 1, row::toString));
    return Audit.report(findings, audits);
  }

  /**
   * Carries a window's calls and effects in serial order, and checks what each call was offered.
   */
  private void putInOrder(Replay serial, List<List<Played>> byPartition) {
    var byAction = new HashMap<ActionId, Played>();
    var windows = new ArrayList<Window>();
    for (List<Played> played : byPartition) {
      played.forEach(one -> byAction.put(one.subject().id(), one));
      windows.add(new Window(windows.size() + 1, played.iterator()));
    }
    serial.run(
        windows,
        subject -> {
          Played played = byAction.remove(subject.id());
          if (played == null) {
            findings.add(
                UNLISTED_EFFECT, 1, () -> "a call that the repair did not make: " + subject);
            return Judgement.CANCELLED;
          }
          if (!Objects.equals(played.subject().offered(), subject.offered())) {
            findings.add(
                WRONG_STATUS, 1, () -> "a call that was offered another input: " + subject);
          }
          return played.right();
        });
  }
}
