package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the published revisions of each action are: the leader's side of the pages. It remembers
 * the ranges of far more pages than are cached, since a seek costs many times a read by key.
 */
final class RevisionIndex {
  private static final int RANGES_PER_CACHE_ENTRY = 16;

  private final Staging staging;
  private final StateTable<Position, RevisionPage> stored;
  private final int keptRanges;

  /** By their ends. That of every page with a change that is not committed is here. */
  private final TreeMap<Position, Range> ranges = new TreeMap<>();

  private @Nullable Range recent;
  private int trimAt;

  private static final class Range {
    Position from;
    final Position until;

    /** The table has no page for it, though it may still show one that has expired. */
    boolean empty;

    long changedIn;

    Range(Position from, Position until, boolean empty) {
      this.from = from;
      this.until = until;
      this.empty = empty;
    }

    boolean covers(Position position) {
      return !position.isBefore(from) && position.isBefore(until);
    }
  }

  RevisionIndex(Staging staging) {
    this.staging = staging;
    stored = staging.table(Spaces.REVISION_INDEX, Keys::of, RevisionPage.CODEC);
    keptRanges = RANGES_PER_CACHE_ENTRY * staging.cacheEntries();
    trimAt = keptRanges;
  }

  List<RevisionRef> refs(Position position) {
    return page(find(position)).refs(position);
  }

  void add(Position position, RevisionRef ref) {
    Range range = find(position);
    RevisionPage page = page(range);
    RevisionPage lower = page.add(position, ref);
    if (lower != null) {
      range.from = page.from();
      save(remember(lower.from(), lower.until(), false), lower);
    }
    save(range, page);
  }

  void expireBefore(Position end) {
    Range first = find(end);
    RevisionPage page = page(first);
    if (page.remove(Position.START, end)) {
      save(first, page);
    }
    // What is left must not be found in the store again before the batch is committed.
    ranges.headMap(end, true).clear();
    if (!first.from.equals(Position.START)) {
      remember(Position.START, first.from, true).changedIn = staging.openBatch();
    }
    staging.clearBelow(Spaces.REVISION_INDEX, Keys.of(end.successor()));
  }

  int knownRanges() {
    return ranges.size();
  }

  private RevisionPage page(Range range) {
    return range.empty
        ? new RevisionPage(range.from, range.until)
        : Objects.requireNonNull(stored.get(range.until));
  }

  private void save(Range range, RevisionPage page) {
    range.empty = false;
    range.changedIn = staging.openBatch();
    stored.put(range.until, page);
  }

  private Range remember(Position from, Position until, boolean empty) {
    var range = new Range(from, until, empty);
    ranges.put(until, range);
    return range;
  }

  private Range find(Position position) {
    if (ranges.size() >= trimAt) {
      ranges.values().removeIf(range -> range.changedIn <= staging.committedBatch());
      trimAt = ranges.size() + keptRanges;
      recent = null;
    }
    if (recent == null || !recent.covers(position)) {
      recent = load(position);
    }
    return recent;
  }

  private Range load(Position position) {
    var known = ranges.higherEntry(position);
    if (known != null && known.getValue().covers(position)) {
      return known.getValue();
    }
    RevisionPage page = RevisionPage.of(staging.store(), position);
    return remember(page.from(), page.until(), page.isEmpty());
  }
}
