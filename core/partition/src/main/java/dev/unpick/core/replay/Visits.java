package dev.unpick.core.replay;

import dev.unpick.core.history.Listings;
import dev.unpick.model.Position;
import dev.unpick.model.Positions;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What is reported of every action that a job has judged. It is flat, summed and in position order,
 * so the partition's thread spends little on it. Only what is unusual is a {@link Finding}.
 */
public final class Visits {
  private static final int LISTING = 0;
  private static final int ADDRESS = 1;
  private static final int CHANGE = 2;

  private final Positions complete = new Positions(0, 256);
  private final List<Position> empty = new ArrayList<>(0);
  private final List<Position> waiting = new ArrayList<>(0);
  private final Positions listed = new Positions(3, 256);
  private final Map<String, Counts> counts = new HashMap<>();
  private final CounterChanges counters = new CounterChanges();
  private final Uses uses = new Uses();
  private final RunHash hash = new RunHash();
  private long requests;

  /** By how many the drafts of one handler's actions have changed. */
  public static final class Counts {
    public long undone;
    public long reExecuted;
    public long awaitingDecision;
    public long kept;
    public long wouldSucceed;
    public long relapses;

    private void add(@Nullable Revision draft, int sign) {
      if (draft != null) {
        Status status = draft.status();
        undone += status == Status.UNDONE ? sign : 0;
        reExecuted += status == Status.RE_EXECUTED ? sign : 0;
        awaitingDecision += status == Status.AWAITING_DECISION ? sign : 0;
        kept += status == Status.KEPT ? sign : 0;
        wouldSucceed += draft.wouldSucceed() ? sign : 0;
        relapses += draft.relapses() ? sign : 0;
      }
    }
  }

  /** Is given an action's {@link Listings} mask, or 0 if it is no longer listed. */
  public interface Lister {
    void list(Position position, long mask, long address);
  }

  /** The index has led to a position with no action. Another epoch's draft may have one there. */
  void foundNothing(Position position) {
    empty.add(position);
  }

  public List<Position> emptyPositions() {
    return empty;
  }

  /** One that had to ask for a cell is not complete. */
  void judged(Position position, boolean isComplete) {
    if (isComplete) {
      complete.insert(complete.countBelow(position, true), position);
    } else {
      waiting.add(position);
    }
  }

  void redrafted(
      Revised stored, @Nullable Revision old, @Nullable Revision now, long listing, long address) {
    Action action = stored.action();
    int index = listed.countBelow(action.position(), true);
    listed.insert(index, action.position());
    listed.setWord(index, LISTING, listing);
    listed.setWord(index, ADDRESS, address);
    listed.setWord(index, CHANGE, hash.ofChange(stored, old, now));
    Counts own = counts.computeIfAbsent(action.handler(), _ -> new Counts());
    own.add(old, -1);
    own.add(now, 1);
    if (action.origin() instanceof Origin.Request) {
      requests += (now == null ? 0 : 1) - (old == null ? 0 : 1);
    }
  }

  /** Tells by how much each action's {@link RunHash} has changed. */
  public void forEachChange(ObjLongConsumer<Position> visitor) {
    for (int index = 0; index < listed.size(); index++) {
      visitor.accept(listed.get(index), listed.word(index, CHANGE));
    }
  }

  /** Tells of each position, and whether its visit was complete. */
  public void forEachJudged(BiConsumer<Position, Boolean> visitor) {
    for (int index = 0; index < complete.size(); index++) {
      visitor.accept(complete.get(index), true);
    }
    waiting.forEach(position -> visitor.accept(position, false));
  }

  public void forEachRedrafted(Lister lister) {
    for (int index = 0; index < listed.size(); index++) {
      lister.list(listed.get(index), listed.word(index, LISTING), listed.word(index, ADDRESS));
    }
  }

  /** By how many the requests that have a draft have changed. */
  public long requests() {
    return requests;
  }

  /** By handler. */
  public Map<String, Counts> counts() {
    return counts;
  }

  public Uses uses() {
    return uses;
  }

  public CounterChanges counters() {
    return counters;
  }
}
