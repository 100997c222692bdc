package dev.unpick.core.history;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the published revisions of each action are: the leader's side of the pages. */
final class RevisionIndex {
  /** A change rewrites its whole page. */
  private static final int PAGE_ITEMS = 32;

  private static final int CACHED_PAGES = 512;

  private final Staging staging;
  private final Shelf<Position, RevisionPage> stored;

  /** By the end of their ranges. Every page with a change that is not committed is here. */
  private final TreeMap<Position, Cached> pages = new TreeMap<>();

  private @Nullable Cached recent;
  private int trimAt = CACHED_PAGES;

  private static final class Cached {
    RevisionPage page;
    long changedIn;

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
    List<RevisionPage.Item> items = cached.page.items();
    int index = cached.page.indexOf(position);
    if (index >= 0) {
      var refs = new ArrayList<>(items.get(index).refs());
      refs.add(ref);
      items.set(index, new RevisionPage.Item(position, refs));
    } else {
      items.add(~index, new RevisionPage.Item(position, List.of(ref)));
    }
    if (items.size() > PAGE_ITEMS) {
      // Most come in rising order, so a split at the end leaves the lower page full.
      split(cached, ~index == PAGE_ITEMS ? PAGE_ITEMS : PAGE_ITEMS / 2);
    }
    save(cached);
  }

  private void split(Cached upper, int at) {
    RevisionPage whole = upper.page;
    Position middle = whole.items().get(at).position();
    List<RevisionPage.Item> first = whole.items().subList(0, at);
    var lower = new Cached(new RevisionPage(whole.from(), middle, new ArrayList<>(first)));
    first.clear();
    upper.page = new RevisionPage(middle, whole.until(), whole.items());
    pages.put(middle, lower);
    save(lower);
  }

  void expireBefore(Position end) {
    Cached first = find(end);
    if (first.page.items().removeIf(item -> item.position().isBefore(end))) {
      save(first);
    }
    // What is left must not be found in the store again before the batch is committed.
    pages.headMap(end, true).clear();
    Position from = first.page.from();
    if (!from.equals(Position.START)) {
      var nothing = new Cached(new RevisionPage(Position.START, from, new ArrayList<>()));
      nothing.changedIn = staging.openBatch();
      pages.put(from, nothing);
    }
    staging.clearBelow(Spaces.REVISION_INDEX, Keys.of(end.successor()));
  }

  private void save(Cached cached) {
    cached.changedIn = staging.openBatch();
    stored.put(cached.page.until(), cached.page);
  }

  int cachedPages() {
    return pages.size();
  }

  private Cached find(Position position) {
    if (pages.size() >= trimAt) {
      pages.values().removeIf(cached -> cached.changedIn <= staging.committedBatch());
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
