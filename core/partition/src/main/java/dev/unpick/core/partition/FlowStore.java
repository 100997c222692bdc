package dev.unpick.core.partition;

import dev.unpick.core.flow.Callees;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.reach.LearnedReads;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores what a partition's handlers have declared over time, and what they have read. */
public final class FlowStore {
  private static final Codec<List<Period>> PERIODS =
      new Codec<>(
          (out, all) ->
              out.list(all, (o, it) -> Flows.CODEC.writer().accept(o.number(it.from), it.declared)),
          in -> in.list(i -> new Period(i.number(), Flows.CODEC.reader().apply(i))));

  private final int partition;
  private final Flows loaded;
  private final Register<List<Period>> periods;
  private final Register<Flows> stored;
  private final LearnedReads learned;

  // Each is worked out when it is asked for.
  private @Nullable Period merged;
  private @Nullable Flows active;
  private @Nullable Callees callees;

  /** What holds for the actions from a clock value on. */
  private record Period(long from, Flows declared) {}

  /** History that is there before anything is stored here is that of a release before 0.5.0. */
  FlowStore(Staging staging, Catalog catalog, int partition, boolean hasHistory) {
    this.partition = partition;
    loaded = Flows.declaredBy(catalog.ofPartition(partition));
    periods = staging.register(Spaces.META, Tables.Meta.FLOW_PERIODS, PERIODS, List.of());
    if (periods.get().isEmpty()) {
      periods.set(List.of(new Period(0, hasHistory ? Flows.UNKNOWN : loaded)));
    }
    stored = staging.register(Spaces.META, Tables.Meta.FLOWS, Flows.CODEC, Flows.NONE);
    learned = new LearnedReads(catalog, stored.get());
  }

  /** The actions after a clock value run this leader's own release. */
  void activated(long clock) {
    if (!periods.get().getLast().declared.equals(loaded)) {
      append(new Period(clock, loaded));
    }
  }

  /** An action is about to run code that may not be active any more, as a posting can. */
  public void runsCodeOf(Catalog release, long clock) {
    Flows declared = periods.get().getLast().declared;
    Flows wider = declared.plus(Flows.declaredBy(release.ofPartition(partition)));
    if (!wider.equals(declared)) {
      append(new Period(clock, wider));
    }
  }

  private void append(Period next) {
    var all = new ArrayList<>(periods.get());
    all.add(next);
    periods.set(all);
    active = null;
    merged = null;
    callees = null;
  }

  public void expireBefore(long clock) {
    while (periods.get().size() > 1 && periods.get().get(1).from < clock) {
      periods.set(List.copyOf(periods.get().subList(1, periods.get().size())));
      merged = null;
      callees = null;
    }
  }

  /** Call it for each live action, in its batch. */
  public void ran(Action action) {
    learned.ran(action);
    save();
  }

  /** Call it with what a job's replays have read, in the batch of their drafts. */
  public void replayed(Flows reads) {
    learned.add(reads);
    save();
  }

  private void save() {
    if (learned.takeGrowth()) {
      stored.set(learned.flows());
      active = null;
      merged = null;
    }
  }

  /** Those of the actions from a clock value on. */
  public Flows since(long clock) {
    if (merged == null || merged.from != clock) {
      Flows all = learned.flows();
      for (Period period : periods.get().reversed()) {
        all = all.plus(period.declared);
        if (period.from < clock) {
          break;
        }
      }
      merged = new Period(clock, all);
    }
    return merged.declared;
  }

  /** Those of the actions that run now. */
  public Flows active() {
    if (active == null) {
      active = learned.flows().plus(periods.get().getLast().declared);
    }
    return active;
  }

  /** What any of its actions may call, those of a release that is about to be activated too. */
  public Callees callees() {
    if (callees == null) {
      callees = loaded.calls();
      long until = Long.MAX_VALUE;
      for (Period period : periods.get().reversed()) {
        callees = callees.plus(period.declared.calls().endingAt(until));
        until = period.from;
      }
    }
    return callees;
  }

  /** Whether this leader's own release may call something that the active one may not. */
  public boolean wouldCallMore() {
    return !periods.get().getLast().declared.calls().include(loaded.calls());
  }
}
