package dev.unpick.core.scout;

import dev.unpick.core.Settings;
import dev.unpick.core.exec.CallPlaces;
import dev.unpick.core.exec.Executor;
import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ancestry;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replays a chain across partitions in memory, and tells each what its calls and look-ups will get.
 * They can then draft thousands of hops at once, where they would have waited for each. It starts
 * from one action whose draft is final, and follows the calls and rows that differ from history,
 * asking for their recorded actions in bulk. It ends at the first thing that it cannot know.
 */
public final class Scout {
  private static final long PATIENCE_MICROS = 200_000;
  private static final int REMEMBERED_PARENTS = 4096;
  private static final int MAX_CALL_CHARS = 4096;
  private static final int FIRST_PAGE_STEPS = 16;
  private static final int MAX_PAGE_STEPS = 256;

  /** With fewer hops in a row, it was slower than a commit for each. */
  private static final int WORTHWHILE = 8;

  /** Wider damage is drafted sooner by the partitions, side by side. */
  private static final int MAX_STEPS_PER_HOP = 16;

  /** Fewer than its first lead, since steps past the end of its chain are never confirmed. */
  private static final int MAX_SHALLOW_STEPS = 96;

  /** The way to the partitions, this one included. */
  public interface Radio {
    void send(int partition, Signal signal);
  }

  private final Position start;
  private final Catalog catalog;
  private final Settings settings;
  private final Radio radio;
  private final ScoutState scoutState = new ScoutState();
  private final Dispatches dispatches;
  private final Map<String, Executor> executors = new HashMap<>();
  private final LinkedHashMap<Position, Made> madeCalls = new LinkedHashMap<>();

  /** Changed live calls whose actions have not been sent yet. An action makes a bounded number. */
  private final ArrayDeque<Sought> sought = new ArrayDeque<>();

  private final boolean followsLookUps;

  /** The readers of changed rows that have yet to be asked for their look-ups. */
  private final ArrayDeque<Readers> unasked = new ArrayDeque<>();

  private record Readers(int partition, int source, RowRef row, Position from) {}

  private int requests;

  /** The request that the next step waits for, or 0. */
  private int awaited;

  private long askedAt;
  private boolean ended;

  /** The longest run of calls that it has predicted, each from what the one before had changed. */
  private int deepest;

  /** The recent steps that no further hop has paid for. */
  private int shallowSteps;

  private record Made(List<Call> calls, int hops) {}

  private record Sought(int partition, Position parent, int index) {}

  /** The first step is among what its own partition has found. */
  public Scout(
      int partition,
      Signal.Found first,
      Catalog catalog,
      Settings settings,
      Radio radio,
      boolean followsLookUps,
      long now) {
    this.followsLookUps = followsLookUps;
    start = first.scout();
    this.catalog = catalog;
    this.settings = settings;
    this.radio = radio;
    dispatches = new Dispatches(start, radio, now);
    dispatches.involve(partition);
    scoutState.take(partition, first, Position.START);
  }

  public Position start() {
    return start;
  }

  public boolean hasEnded() {
    return ended;
  }

  public boolean hasWork() {
    return !ended && awaited == 0 && dispatches.mayGoOn();
  }

  public void receive(int from, Signal.Found found) {
    if (found.scout().equals(start)) {
      awaited = found.request() == awaited ? 0 : awaited;
      scoutState.take(from, found, dispatches.through());
    }
  }

  /** Nothing before this position can change again. */
  public void safeUpTo(Position safe) {
    dispatches.safeUpTo(safe);
  }

  /** Takes up to a number of steps, and sends what is due. Returns how many handlers it ran. */
  public int work(int limit, long now) {
    int executions = 0;
    for (int done = 0; done < limit && hasWork(); done++) {
      executions += advance(now) ? 1 : 0;
    }
    if (!ended && awaited != 0 && Math.abs(now - askedAt) > PATIENCE_MICROS) {
      end();
    }
    if (!ended) {
      scoutState.runningShort().forEach(this::askForMore);
      dispatches.sendIfDue(now);
    }
    return executions;
  }

  /** Asks for what the next step needs, or takes it. Returns whether it ran a handler. */
  private boolean advance(long now) {
    Sought call = sought.poll();
    ScoutState.Row row = scoutState.shortRow();
    Signal.Step step = scoutState.first();
    if (scoutState.isFull() || shallowSteps > MAX_SHALLOW_STEPS) {
      end();
    } else if (call != null) {
      await(
          ask(call.partition, new Signal.NeedCall(start, ++requests, call.parent, call.index)),
          now);
    } else if (unasked.poll()
        instanceof Readers(int reader, int source, RowRef ref, Position from)) {
      await(
          ask(reader, new Signal.NeedRow(start, ++requests, source, ref, from, FIRST_PAGE_STEPS)),
          now);
    } else if (row != null && !row.page.last()) {
      await(row.request != 0 ? row.request : askForMore(row), now);
    } else if (row != null || step == null) {
      end();
    } else {
      return take(step, now);
    }
    return false;
  }

  private boolean take(Signal.Step step, long now) {
    Action action = step.action();
    String input = inputOf(step);
    var source = new StepSource(scoutState, step, followsLookUps);
    RowRef missing;
    try {
      Run run = input == null ? Run.CANCELLED : replay(step, input, source);
      missing = unfollowedChange(step, run);
      if (missing == null) {
        if (!source.predicted().isEmpty()) {
          dispatches.predict(
              step.partition(), Signal.Prediction.ofLookUps(action.position(), source.predicted()));
        }
        pass(step, input, run, source.hops());
      }
    } catch (Suspended e) {
      missing = source.missing();
      if (missing == null) {
        end();
      }
    }
    if (missing != null) {
      await(
          ask(
              step.partition(),
              new Signal.NeedRow(
                  start, ++requests, Signal.OWN, missing, action.position(), FIRST_PAGE_STEPS)),
          now);
    }
    return input != null;
  }

  private @Nullable String inputOf(Signal.Step step) {
    Action action = step.action();
    Made parent = parentOf(action);
    if (parent == null) {
      return step.offered();
    }
    for (Call call : parent.calls) {
      if (call.index() == ((Origin.Called) action.origin()).index()
          && call.wasSentLive() == action.position().isLive()
          && call.name().equals(((Origin.Called) action.origin()).name())
          && call.key().equals(action.key())) {
        return call.input();
      }
    }
    return null;
  }

  private @Nullable Made parentOf(Action action) {
    return action.origin() instanceof Origin.Called call ? madeCalls.get(call.parent()) : null;
  }

  /** What cannot be replayed keeps its results, as it does in a draft. */
  private Run replay(Signal.Step step, String input, Source source) {
    Action action = step.action();
    Executor executor = executorOf(step.partition());
    Program program = executor.load(catalog, action.handler(), action.version(), input);
    Run run =
        program instanceof Program.Missing || program.isFact()
            ? null
            : executor.run(action, input, program, source);
    return run == null || (!run.isDone() && action.run().isDone())
        ? action.run()
        : new CallPlaces(action.position()).add(action.position(), action.run()).place(run);
  }

  private Executor executorOf(int partition) {
    Deployment service = catalog.ofPartition(partition);
    return executors.computeIfAbsent(service.name(), _ -> new Executor(catalog, service, settings));
  }

  /** A row that the replay writes otherwise than history, and whose later steps are unknown. */
  private @Nullable RowRef unfollowedChange(Signal.Step step, Run run) {
    Run published = step.action().run();
    for (Run either : List.of(run, published)) {
      for (Write write : either.writes()) {
        RowRef row = write.row();
        if (scoutState.row(step.partition(), row, step.action().position()) == null
            && Write.differences(published.write(row), run.write(row)) != 0) {
          return row;
        }
      }
    }
    return null;
  }

  private void pass(Signal.Step step, @Nullable String input, Run run, int hopsToReads) {
    int hops = hopsToReads;
    Action action = step.action();
    Position position = action.position();
    scoutState.removeFirst();
    dispatches.passed(position);
    Made parent = parentOf(action);
    if (parent != null) {
      dispatches.predict(
          step.partition(),
          Signal.Prediction.ofCall(
              position, input, position.isLive() ? null : action.with(Run.CANCELLED)));
      // Only news counts towards what the scout has achieved.
      hops = Math.max(hops, parent.hops + (Objects.equals(input, step.offered()) ? 0 : 1));
    }
    shallowSteps = Math.max(0, shallowSteps + 1 - (hops > deepest ? MAX_STEPS_PER_HOP : 0));
    if (hops > deepest) {
      deepest = hops;
      dispatches.deepened();
    }
    for (Write write : run.writes()) {
      ScoutState.Row row = scoutState.row(step.partition(), write.row(), position);
      if (row != null && !write.dormant()) {
        row.values = write.applyTo(row.values);
      }
    }
    for (Run either : List.of(run, action.run())) {
      for (Write write : either.writes()) {
        ScoutState.Row row = scoutState.row(step.partition(), write.row(), position);
        if (row != null) {
          row.hops = Math.max(row.hops, hops);
          if (followsLookUps) {
            row.writtenAt(position);
            followLookUps(step, run, row);
          }
        }
      }
    }
    madeCalls.put(position, new Made(run.calls(), hops));
    if (madeCalls.size() > REMEMBERED_PARENTS) {
      madeCalls.pollFirstEntry();
    }
    followCalls(step, run);
  }

  private void followLookUps(Signal.Step step, Run run, ScoutState.Row row) {
    RowRef ref = row.page.row();
    for (int reader : row.page.readers()) {
      var readers = new Readers(reader, step.partition(), ref, step.action().position());
      if (!scoutState.followsLookUps(reader, step.partition(), ref)
          && Write.differences(step.action().run().write(ref), run.write(ref)) != 0
          && !unasked.contains(readers)) {
        unasked.add(readers);
      }
    }
  }

  private void followCalls(Signal.Step step, Run run) {
    Action action = step.action();
    int chars = 0;
    for (Call call : action.run().calls()) {
      if (call.wasSentLive()
          && !scoutState.hasCall(action.position(), call.index())
          && !run.calls().contains(call)) {
        sought.add(new Sought(catalog.targetOf(call), action.position(), call.index()));
      }
    }
    for (Call call : run.calls()) {
      chars += call.input().length();
      if (!call.wasSentLive() && action.depthOfCalls() <= Limits.REPLAY_DEPTH) {
        int target = catalog.targetOf(call);
        Action created =
            call.create(
                    step.partition(),
                    target,
                    action.position(),
                    action.wallMicros(),
                    action.depthOfCalls(),
                    action.isPosted(),
                    Ancestry.of(call, action),
                    scoutState.predecessor(step.partition(), action.position(), target, call))
                .in(action.rootEra());
        scoutState.add(
            new Signal.Step(
                target, created.at(executorOf(target).latestVersion(call.handler())), null));
      }
    }
    // Only its partition knows what a call that moves takes with it.
    if (chars > MAX_CALL_CHARS || run.calls().stream().anyMatch(call -> call.former() != null)) {
      end();
    }
  }

  private int askForMore(ScoutState.Row row) {
    int steps = (int) Math.min(MAX_PAGE_STEPS, (long) FIRST_PAGE_STEPS * row.pages * row.pages);
    row.request =
        ask(
            row.partition,
            new Signal.NeedRow(
                start, ++requests, row.page.source(), row.page.row(), row.page.until(), steps));
    return row.request;
  }

  /** Returns the number of the request. */
  private int ask(int partition, Signal need) {
    dispatches.involve(partition);
    radio.send(partition, need);
    return requests;
  }

  private void await(int request, long now) {
    awaited = request;
    askedAt = now;
  }

  private void end() {
    ended = true;
    dispatches.send(deepest < WORTHWHILE ? Signal.State.FRUITLESS : Signal.State.ENDED);
  }
}
