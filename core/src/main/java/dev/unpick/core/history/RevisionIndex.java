package dev.unpick.core.history;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the published revisions of each action are: the leader's side of the pages. */
final class RevisionIndex {
  /** Each takes a kilobyte. Keys that switch late publish all over the index at once. */
  private static final int CACHED_PAGES = 2048;

  private final Staging staging;
  private final Shelf<Position, RevisionPage> stored;

  /** By the end of their ranges. Every page with a change that is not committed is here. */
  private final TreeMap<Position, Cached> pages = new TreeMap<>();

  private @Nullable Cached recent;
  private int trimAt = CACHED_PAGES;

  private static final class Cached {
    final RevisionPage page;
    long changedIn;

    /** The store can answer for it once this batch is committed. */
    long pinnedIn;

    Cached(RevisionPage page) {
      this.page = page;
    }
  }

  RevisionIndex(Staging staging) {
    this.staging = staging;
    stored = staging.shelf(Spaces.REVISION_INDEX, Keys::of, RevisionPage.CODEC);
  }

  List<RevisionRef> refs(Position position) {
    return find(position).page.refs(position);
  }

  void add(Position position, RevisionRef ref) {
    Cached cached = find(position);
    RevisionPage lower = cached.page.add(position, ref);
    if (lower != null) {
      var split = new Cached(lower);
      pages.put(lower.until(), split);
      save(split);
    }
    save(cached);
  }

  void expireBefore(Position end) {
    Cached first = find(end);
    if (first.page.remove(Position.START, end)) {
      save(first);
    }
    // What is left must not be found in the store again before the batch is committed.
    pages.headMap(end, true).clear();
    Position from = first.page.from();
    if (!from.equals(Position.START)) {
      var nothing = new Cached(new RevisionPage(Position.START, from));
      nothing.pinnedIn = staging.openBatch();
      pages.put(from, nothing);
    }
    staging.clearBelow(Spaces.REVISION_INDEX, Keys.of(end.successor()));
  }

  private void save(Cached cached) {
    if (cached.changedIn != staging.openBatch()) {
      cached.changedIn = staging.openBatch();
      cached.pinnedIn = cached.changedIn;
      stored.put(cached.page.until(), cached.page);
    }
  }

  int cachedPages() {
    return pages.size();
  }

  private Cached find(Position position) {
    if (pages.size() >= trimAt) {
      pages.values().removeIf(cached -> cached.pinnedIn <= staging.committedBatch());
      trimAt = pages.size() + CACHED_PAGES;
      recent = null;
    }
    if (recent == null || !recent.page.covers(position)) {
      recent = load(position);
    }
    return recent;
  }

  private Cached load(Position position) {
    var known = pages.higherEntry(position);
    if (known != null && known.getValue().page.covers(position)) {
      return known.getValue();
    }
    var loaded = new Cached(RevisionPage.of(staging.store(), position));
    pages.put(loaded.page.until(), loaded);
    return loaded;
  }
}
