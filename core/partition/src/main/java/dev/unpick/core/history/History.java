package dev.unpick.core.history;

import dev.unpick.core.state.CommittedTimelines;
import dev.unpick.core.state.Presence;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.TimelineSearch;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.RevisionBlocks;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** History as the partition's thread sees and changes it, with all that is not committed yet. */
public final class History extends HistoryView {

  final Presence revisedPositions;
  final Presence replayTerms;
  private final Staging staging;
  private final Rows rows;
  private final CounterMarks counters;
  private final RecordLog log;
  private final RevisionStore revisions;
  private final RevisionIndex index;
  private final Timelines<Long, Boolean> replayPostings;
  private final Register<Long> firstClock;

  /** Earlier actions were recorded by a release that did not index them by {@link Heading}. */
  private final Register<Long> headingsFrom;

  /** Nor were the facts before this. */
  private final Register<Long> allHeadingsFrom;

  // The same two, for any thread.
  private volatile long firstWithHeadings;
  private volatile long firstWithAllHeadings;

  private final Register<Long> storedLongestText;
  private volatile int longestText;
  private long indexedIn;

  public History(int partition, Staging staging, Rows rows, CounterMarks counters) {
    this(partition, staging, rows, counters, new RevisionStore(staging));
  }

  private History(
      int partition, Staging staging, Rows rows, CounterMarks counters, RevisionStore revisions) {
    super(
        partition,
        new LivePositions(partition, staging),
        staging.store(),
        new RevisionBlocks(staging.store(), revisions::recent));
    this.staging = staging;
    this.rows = rows;
    this.counters = counters;
    this.revisions = revisions;
    log = new RecordLog(staging);
    index = new RevisionIndex(staging);
    revisedPositions = new Presence(staging, Spaces.POSTINGS, Tables.Postings.REVISED_POSITIONS);
    replayTerms = new Presence(staging, Spaces.POSTINGS, Tables.Postings.REPLAY_TERMS);
    replayPostings =
        new Timelines<>(
            staging,
            Spaces.POSTINGS,
            Tables.Postings.OF_REPLAYS,
            Encoder::fixed,
            Timelines.NO_VALUE);
    firstClock =
        staging.register(Spaces.META, Tables.Meta.FIRST_CLOCK, Codec.NUMBER, Long.MAX_VALUE);
    headingsFrom =
        staging.register(Spaces.META, Tables.Meta.HEADINGS_FROM, Codec.NUMBER, Long.MAX_VALUE);
    firstWithHeadings = headingsFrom.get();
    allHeadingsFrom =
        staging.register(
            Spaces.META, Tables.Meta.HEADINGS_OF_FACTS_FROM, Codec.NUMBER, Long.MAX_VALUE);
    firstWithAllHeadings = allHeadingsFrom.get();
    storedLongestText = staging.register(Spaces.META, Tables.Meta.LONGEST_TEXT, Codec.NUMBER, 0L);
    longestText = storedLongestText.get().intValue();
  }

  /**
   * No text that an action or a draft has ever written here has more characters. For any thread.
   */
  public int longestText() {
    return longestText;
  }

  /** Call it for each run before its writes can reach a row. */
  public void willWrite(int longest) {
    if (longest > longestText) {
      // It is rounded up, so that it is seldom stored again.
      longestText = Math.min(2 * longest, Limits.VALUE_CHARS);
      storedLongestText.set((long) longestText);
    }
  }

  static TimelineSearch<Long, Boolean> replaysIn(StoreReader store) {
    return new CommittedTimelines<>(
        store, Spaces.POSTINGS, Tables.Postings.OF_REPLAYS, Encoder::fixed, Timelines.NO_VALUE);
  }

  /** For a job that writes no blocks. Any thread may ask. */
  public CommittedHistory committedIn(StoreReader reader) {
    return new CommittedHistory(this, reader, new RevisionBlocks(reader, revisions::recent));
  }

  public RevisionStore revisions() {
    return revisions;
  }

  /** Call it before the action's writes are applied to the rows. */
  public void append(Action action) {
    willWrite(action.run().longestWritten());
    log.append(action, Postings.of(action, rows));
    if (headingsFrom.get() == Long.MAX_VALUE) {
      headingsFrom.set(action.position().clock());
      firstWithHeadings = headingsFrom.get();
    }
    if (allHeadingsFrom.get() == Long.MAX_VALUE) {
      allHeadingsFrom.set(action.position().clock());
      firstWithAllHeadings = allHeadingsFrom.get();
    }
    if (firstClock.get() == Long.MAX_VALUE) {
      firstClock.set(action.position().clock());
    }
  }

  /** Later actions get positions that no lost history has used. */
  public void beginLineage(long afterClock, long draw) {
    positions.beginLineage(afterClock, draw);
  }

  /** Makes an epoch's entry the latest word on the action at a position. */
  public void publish(Position position, RevisionRef ref) {
    index.add(position, ref);
    revisedPositions.add(position.clock() >> CLOCK_PAGE_SHIFT, position.hash());
  }

  /**
   * Indexes a replay under {@link Postings#added its new terms}.
   *
   * @return a batch from which the store has them all. Another epoch may have added them just now
   */
  public long index(Position position, long[] pairs) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (replays(pairs[i]) == null) {
        replayTerms.add(pairs[i] >>> TERM_PAGE_SHIFT, pairs[i]);
        replayPostings.create(pairs[i], position, pairs[i + 1], true);
        indexedIn = staging.openBatch();
        continue;
      }
      var known = replayPostings.get(pairs[i], position);
      long mask = known == null ? 0 : known.mask();
      if ((pairs[i + 1] & ~mask) != 0) {
        replayPostings.put(pairs[i], position, pairs[i + 1] | mask, true);
        indexedIn = staging.openBatch();
      }
    }
    return indexedIn;
  }

  /** The last position before another that is posted under a term with any bit of a mask. */
  public @Nullable Position previous(long term, long mask, Position before) {
    boolean included =
        before.clock() < Long.MAX_VALUE && positionAt(before.clock()).isBefore(before);
    long clock = log.previous(term, mask, before.clock() + (included ? 1 : 0));
    var replayed = replays(term) == null ? null : replayPostings.previous(term, before, mask);
    if (clock == Store.NONE) {
      return replayed == null ? null : replayed.position();
    }
    Position live = positionAt(clock);
    return replayed == null ? live : Position.max(live, replayed.position());
  }

  /** Whether an action of this time was recorded by a release before 0.4.0. */
  public boolean isUnmarked(long clock) {
    return firstClock.get() < firstWithHeadings && clock < firstWithHeadings;
  }

  @Override
  long headingsFrom() {
    return firstWithAllHeadings;
  }

  /** The store has every action up to the result, given the partition's clock. */
  public long committedThrough(long clock) {
    return Math.min(clock, log.firstUncommitted() - 1);
  }

  /** The clock value of the first action ever, or the greatest long if there has been none. */
  public long firstClock() {
    return firstClock.get();
  }

  public void expireBefore(long clock) {
    staging.expireRecordsBefore(clock);
    index.expireBefore(Position.before(clock));
    revisions.expireBefore(clock);
    staging.clearBelow(Spaces.REVISED, Keys.of(Position.before(clock)));
    // No other tag of that space sorts before this one.
    staging.clearBelow(
        Spaces.POSTINGS,
        Staging.tagged(Tables.Postings.REVISED_POSITIONS, Keys.of(clock >> CLOCK_PAGE_SHIFT)));
  }

  /** The first term that replays are indexed under, from one on in unsigned order. */
  @Nullable Long replayedTermFrom(long term) {
    return replayPostings.listFrom(term, Decoder::fixed);
  }

  /** Drops a term's first entry from replays if it is before a position, and says if it was. */
  boolean expireFirstReplay(long term, Position before) {
    var first = replayPostings.ceiling(term, Position.START, Cells.ALL);
    boolean expired = first != null && first.position().isBefore(before);
    if (first != null && expired) {
      replayPostings.remove(term, first.position());
    }
    return expired;
  }

  /** Its caches keep within a share of what the machine may hold. */
  public void forgetCommitted(long memory) {
    log.forgetCommitted();
    revisions.forgetCommitted(memory / 8);
  }

  @Override
  @Nullable Action record(long clock) {
    return log.get(clock);
  }

  @Override
  long nextRecord(long term, long mask, long afterClock) {
    return log.next(term, mask, afterClock);
  }

  @Override
  boolean mayBeRevised(Position position) {
    return revisedPositions.mayHold(position.clock() >> CLOCK_PAGE_SHIFT, position.hash());
  }

  @Override
  List<RevisionRef> refs(Position position) {
    return index.refs(position);
  }

  @Override
  @Nullable TimelineSearch<Long, Boolean> replays(long term) {
    return replayTerms.mayHold(term >>> TERM_PAGE_SHIFT, term) ? replayPostings : null;
  }

  @Override
  public Cells row(RowRef row) {
    return rows.get(row);
  }

  @Override
  public CounterMarks.Mark counterMark(RowRef row) {
    return counters.of(row);
  }
}
