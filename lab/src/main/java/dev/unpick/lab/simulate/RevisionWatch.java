package dev.unpick.lab.simulate;

import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An exact copy of one partition, which finds every published revision that a batch can have
 * changed: through the index, or through the blocks that the index points into.
 */
final class RevisionWatch {
  private static final byte BLOCK_TAG = RevisionRef.blockKey(0)[0];

  private final MemoryStore store = new MemoryStore();
  private final TreeMap<Position, List<RevisionRef>> published = new TreeMap<>();
  private long expiredBefore;

  /** Returns those actions as they now are, each whole. */
  List<Batch.Put> apply(Batch batch) {
    expiredBefore = Math.max(expiredBefore, batch.expireBefore());
    published.headMap(Position.before(expiredBefore)).clear();
    Set<Integer> altered = alteredSpaces(batch);
    var suspects = new TreeSet<Position>();
    if (!altered.isEmpty()) {
      published.forEach(
          (position, refs) -> {
            if (altered.contains(Spaces.REVISION_INDEX) || pointsInto(refs, altered)) {
              suspects.add(position);
            }
          });
    }
    for (Batch.Put put : batch.puts()) {
      if (put.space() == Spaces.REVISION_INDEX) {
        addCovered(store.get(put.space(), put.key()), suspects);
        addCovered(put.value(), suspects);
      }
    }
    store.apply(batch);

    var whole = new ArrayList<Batch.Put>();
    var archive = new Archive(store);
    RevisionPage page = null;
    for (Position position : suspects) {
      page =
          page != null && !page.refs(position).isEmpty() ? page : RevisionPage.of(store, position);
      List<RevisionRef> refs = page.refs(position);
      if (!refs.equals(published.put(position, refs)) || pointsInto(refs, altered)) {
        Revised revised = archive.revised(position);
        if (revised == null) {
          throw new Violation(PublishedHistoryIsFinal.class, position + " has lost its revisions");
        }
        whole.add(
            new Batch.Put(Spaces.REVISED, Keys.of(position), HistoryCodec.REVISED.encode(revised)));
      }
    }
    return whole;
  }

  /** Those that it clears, and those in which it replaces a block. */
  private Set<Integer> alteredSpaces(Batch batch) {
    var spaces = new HashSet<Integer>();
    batch.clears().forEach(clear -> spaces.add(clear.space()));
    for (Batch.Put put : batch.puts()) {
      if (put.space() >= Spaces.ofRevisions(0)
          && put.key()[0] == BLOCK_TAG
          && store.get(put.space(), put.key()) != null) {
        spaces.add(put.space());
      }
    }
    return spaces;
  }

  private static boolean pointsInto(List<RevisionRef> refs, Set<Integer> spaces) {
    return refs.stream().anyMatch(ref -> spaces.contains(Spaces.ofRevisions(ref.epoch())));
  }

  private void addCovered(byte @Nullable [] encoded, Set<Position> positions) {
    if (encoded != null) {
      RevisionPage page = RevisionPage.CODEC.decode(encoded);
      positions.addAll(published.subMap(page.from(), page.until()).keySet());
      page.items().stream()
          .map(RevisionPage.Item::position)
          .filter(position -> position.clock() >= expiredBefore)
          .forEach(positions::add);
    }
  }
}
