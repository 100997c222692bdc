package dev.unpick.core.dependents;

import dev.unpick.core.link.Links;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.Lead;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Tables;

/**
 * A partition's share of one review. Its queue, its marks, its findings and the packets that it has
 * taken and sent commit together, so the next leader goes on where this one has stopped.
 */
final class StoredSearch {
  /** A longer slice would keep live writes waiting. */
  private static final int TASKS_PER_SLICE_STEP = 2;

  /** With a longer queue, further leads wait at their senders. */
  private static final int AMPLE_TASKS = 8192;

  private static final int MARKS_PER_PAGE = 2048;

  /** The pause between counts doubles from this, since a long search comes to rest many times. */
  private static final long FIRST_PAUSE_MICROS = 2_000;

  private static final long LONG_PAUSE_MICROS = 50_000;
  private static final long PAUSE_MICROS_PER_PARTITION = 250;

  private final Parts parts;
  private final ReviewScope scope;
  private final Findings findings;
  private final DependentSearch search;
  private final Links<Lead> links;
  private final StateTable<Long, SearchState.Page> pages;
  private long pageCount;
  private boolean isRestoring = true;
  private boolean hasChanges;
  private boolean mayOweCounts = true;
  private long countedProgress = -1;
  private long countedAt;
  private long pauseMicros = FIRST_PAUSE_MICROS;

  /**
   * @param lapsed decisions up to here are about to lapse, which no later review would follow
   */
  StoredSearch(
      Parts parts,
      Outbox outbox,
      int space,
      ReviewScope scope,
      Position lapsed,
      Findings findings) {
    this.parts = parts;
    this.scope = scope;
    this.findings = findings;
    links = new Links<>(parts.staging(), space, scope.link(), parts.post(), SearchCodec.LEAD);
    pages =
        parts.staging().table(space, Tables.Search.PAGES, (Long n) -> Keys.of(n), SearchCodec.PAGE);
    search =
        new DependentSearch(
            parts,
            outbox,
            parts.history()::get,
            scope.throughClock(),
            sources(lapsed),
            findings::add);
    search.state().keepPages();
  }

  private DependentSearch.Sources sources(Position lapsed) {
    return ReviewScope.kindOf(scope.link()) == Review.Kind.STEPS
        ? DependentSearch.openSteps()
        : DependentSearch.decisions(
            after ->
                parts
                    .listings()
                    .nextUndecidedSince(
                        scope.epoch(), scope.stoppable().values(), Position.max(after, lapsed)),
            _ -> true);
  }

  long link() {
    return scope.link();
  }

  Links<Lead> links() {
    return links;
  }

  /** Does a slice, and returns whether there is more to do. */
  boolean work() {
    if (isRestoring) {
      restoreSome();
    }
    if (!isRestoring && isBusy()) {
      while (links.hasArrivals() && search.state().tasks() < AMPLE_TASKS) {
        links.take((lead, _) -> search.pass(lead));
      }
      search
          .advance(TASKS_PER_SLICE_STEP * parts.settings().sliceSteps())
          .forEach(lead -> links.send(lead.partition(), lead));
      hasChanges = true;
      mayOweCounts = true;
      if (search.state().newMarks() >= MARKS_PER_PAGE) {
        store();
      }
    }
    return isBusy();
  }

  private boolean isBusy() {
    return isRestoring || (!search.isFull() && (search.isBusy() || links.hasArrivals()));
  }

  private void restoreSome() {
    for (int restored = 0; isRestoring && restored < MARKS_PER_PAGE; ) {
      SearchState.Page page = pages.read(pageCount);
      isRestoring = page != null;
      if (page != null) {
        search.state().restore(page);
        pageCount++;
        restored += 1 + page.marks().size() + page.added().size();
      }
    }
  }

  private void store() {
    if (hasChanges) {
      hasChanges = false;
      pages.create(pageCount++, search.state().turnPage());
      findings.store();
    }
  }

  void acknowledged(int by, long number, long now) {
    links.acknowledged(by, number, now);
    mayOweCounts = true;
  }

  /** The coordinator may lack the last counts. */
  void countAgain() {
    countedProgress = -1;
    mayOweCounts = true;
  }

  /** Call it before each seal. */
  void flush(long now) {
    store();
    links.flush(now);
    if (mayOweCounts && !isBusy() && Math.abs(now - countedAt) >= pauseMicros) {
      count(now);
    }
  }

  private void count(long now) {
    mayOweCounts = false;
    var counts =
        new ReviewMessage.Counts(
            scope.link(), search.isFull(), links.sent(), links.owed(), links.received());
    // The acknowledgements are most likely on their way. If not, the coordinator asks.
    boolean awaitsAcks = !counts.unacknowledged().isEmpty() && countedProgress >= 0;
    if (counts.isFull() || (counts.progress() != countedProgress && !awaitsAcks)) {
      parts.post().send(Catalog.COORDINATOR, counts.frame());
      countedProgress = counts.progress();
      countedAt = now;
      long longest = PAUSE_MICROS_PER_PARTITION * parts.catalog().partitionCount();
      pauseMicros = Math.min(2 * pauseMicros, Math.max(LONG_PAUSE_MICROS, longest));
    }
  }
}
