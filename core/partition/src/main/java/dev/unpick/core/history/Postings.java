package dev.unpick.core.history;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.api.Caller;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The distinct terms of one action, each with its mask. */
public final class Postings {
  /** Up to this many, looking for a term by a pass is quicker than a map. */
  private static final int FEW = 16;

  private static final long[] NONE = {};

  private long[] pairs = new long[FEW];
  private int size;
  private @Nullable Map<Long, Integer> offsets;

  /** Without its guards, whose margins a run does not record. */
  private static Postings of(Run run, Position position) {
    var postings = new Postings();
    Reads reads = run.reads();
    for (Reads.Local read : reads.rows()) {
      postings.add(Terms.row(read.row()), Terms.reads(read.mask()));
    }

    for (Reads.Scan scan : reads.scans()) {
      postings.add(Terms.row(Terms.range(scan.table(), scan.from())), Terms.reads(Cells.EXISTENCE));
    }
    for (Reads.Remote remote : reads.remotes()) {
      postings.add(
          Terms.remote(remote.partition(), remote.row(), remote.cited()),
          ReadAges.posted(remote, position));
    }
    for (Write write : run.writes()) {
      postings.add(Terms.row(write.row()), Terms.sets(write.setMask()) | Terms.adds(write.adds()));
    }
    return postings;
  }

  /** The rows are as they were before the action. */
  static Postings of(Action action, Rows rows) {
    Postings postings = of(action.run(), action.position());
    postings.addKey(action, action.run());
    for (Reads.Guard guard : action.run().reads().guards()) {
      postings.add(guard, rows.get(guard.row()).get(guard.cell()));
    }
    for (Fix fix : Fix.of(action)) {
      postings.add(fix.term(), fix.way().mask());
    }
    for (Add add : Fix.addsOf(action)) {
      Heading heading = Heading.of(add);
      postings.add(heading.term(), add.amount() == 0 ? 0 : heading.mask());
    }
    switch (action.origin()) {
      case Origin.Request request -> {
        postings.add(Terms.principal(request.principal()), Terms.PRESENT);
        request.via().forEach(name -> postings.add(Terms.principal(name), Terms.PRESENT));
        if (!request.idempotencyKey().isEmpty()) {
          // A posting is found by its key for as long as it is in history.
          boolean lasts = request.principal().equals(Caller.EFFECTS.principal());
          postings.add(
              Terms.idempotency(request.principal(), request.idempotencyKey()),
              Terms.PRESENT | (lasts ? 0 : Store.SHORT_LIVED));
        }
      }
      case Origin.Called call -> {
        postings.add(Terms.lane(call.source(), action.key()), Terms.PRESENT);
        postings.add(Terms.call(call.parent(), call.index()), Terms.PRESENT);
      }
      case Origin.Result _ -> {}
    }
    return postings;
  }

  /**
   * A quick test, which may say no wrongly: whether a replay's terms are all among its first run's.
   */
  private static boolean covers(Run first, Run replay) {
    Reads had = first.reads();
    Reads has = replay.reads();
    return covers(
            had.rows(),
            has.rows(),
            (one, other) -> one.mask() == other.mask() && one.row().equals(other.row()))
        && covers(
            had.remotes(),
            has.remotes(),
            (one, other) ->
                one.mask() == other.mask()
                    && one.cited() == other.cited()
                    && one.partition() == other.partition()
                    && one.row().equals(other.row()))
        && covers(
            had.scans(),
            has.scans(),
            (one, other) -> one.table() == other.table() && one.from().equals(other.from()))
        && covers(had.guards(), has.guards(), Reads.Guard::equals)
        && covers(
            first.writes(),
            replay.writes(),
            (one, other) ->
                one.setMask() == other.setMask()
                    && one.addMask() == other.addMask()
                    && one.row().equals(other.row()));
  }

  private static <T> boolean covers(List<T> first, List<T> replay, BiPredicate<T, T> sameTerms) {
    for (int i = 0; i < replay.size(); i++) {
      if (i == first.size() || !sameTerms.test(first.get(i), replay.get(i))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The terms that a replay of an action touches and its first run did not, each followed by its
   * mask.
   *
   * @param counter the value that a guard of the replay was checked against
   */
  public static long[] added(
      Action action, Revision revision, Function<Reads.Guard, Value> counter) {
    Run first = action.run();
    Run replay = revision.run();
    if (action.position().isLive() && !revision.relapses() && covers(first, replay)) {
      return NONE;
    }
    Postings all = of(replay, action.position());
    Set<Reads.Guard> recordedGuards = new HashSet<>(first.reads().guards());
    for (Reads.Guard guard : replay.reads().guards()) {
      if (!recordedGuards.contains(guard)) {
        all.add(guard, counter.apply(guard));
      }
    }
    Postings recorded = of(first, action.position());
    var added = new Postings();
    for (int i = 0; i < all.size; i += 2) {
      added.add(all.pairs[i], all.pairs[i + 1] & ~recorded.maskOf(all.pairs[i]));
    }
    if (revision.relapses()) {
      added.add(Terms.heldBy(revision.repair()), Terms.PRESENT);
    }
    if (action.hasMoved()) {
      added.add(Terms.moved(action.home().position()), Terms.PRESENT);
    }
    if (!action.position().isLive()) {
      action.names().forEach(name -> added.add(Terms.moved(name), Terms.PRESENT));
      added.addKey(action, replay);
    }
    return added.toPairs();
  }

  /** Most runs touch the row that has the action's own key, and are found through that. */
  private void addKey(Action action, Run run) {
    boolean found = action.handler().equals(Action.EDIT) || !run.reads().scans().isEmpty();
    for (int i = 0; !found && i < run.reads().rows().size(); i++) {
      found = run.reads().rows().get(i).row().key().equals(action.key());
    }
    for (int i = 0; !found && i < run.writes().size(); i++) {
      found = run.writes().get(i).row().key().equals(action.key());
    }
    if (!found) {
      add(Terms.key(action.key()), Terms.PRESENT);
    }
  }

  private void add(Reads.Guard guard, Value counter) {
    add(
        Terms.guards(guard.row(), guard.cell()),
        Terms.margin(Terms.gap(counter.count(), guard.floor())));
  }

  private void add(long term, long mask) {
    int offset = offsetOf(term);
    if (offset >= 0) {
      pairs[offset + 1] |= mask;
    } else if (mask != 0) {
      if (size == pairs.length) {
        pairs = Arrays.copyOf(pairs, 2 * size);
      }
      pairs[size++] = term;
      pairs[size++] = mask;
    }
  }

  private int offsetOf(long term) {
    if (size <= 2 * FEW) {
      for (int offset = 0; offset < size; offset += 2) {
        if (pairs[offset] == term) {
          return offset;
        }
      }
      return -1;
    }
    if (offsets == null) {
      offsets = new HashMap<>();
    }
    for (int offset = 2 * offsets.size(); offset < size; offset += 2) {
      offsets.put(pairs[offset], offset);
    }
    return offsets.getOrDefault(term, -1);
  }

  private long maskOf(long term) {
    int offset = offsetOf(term);
    return offset < 0 ? 0 : pairs[offset + 1];
  }

  /** Each term, followed by its mask. */
  long[] toPairs() {
    return Arrays.copyOf(pairs, size);
  }
}
