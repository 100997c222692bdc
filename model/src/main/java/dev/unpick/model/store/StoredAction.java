package dev.unpick.model.store;

import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Write;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An action, and the entries that epochs have added to it. Earlier revisions and large
 * before-images are loaded only if they are asked for, so there is no limit to how many it has.
 *
 * @param first what the entries come on top of; null if the first of them has the action
 */
public record StoredAction(@Nullable Revised first, List<RevisionRef> refs, RevisionBlocks blocks) {
  public StoredAction plus(RevisionRef ref) {
    var more = new ArrayList<>(refs);
    more.add(ref);
    return new StoredAction(first, more, blocks);
  }

  /** The same before an entry was published, if it has been. */
  public StoredAction before(RevisionRef ref) {
    int index = refs.indexOf(ref);
    return index < 0 ? this : new StoredAction(first, refs.subList(0, index), blocks);
  }

  /** The epoch that published one of its revisions. Later repairs have higher ones. */
  public long epochOf(int revision) {
    int earlier = first == null ? 0 : first.revisions().size();
    return revision < earlier
        ? 0
        : refs.stream().filter(RevisionRef::revises).toList().get(revision - earlier).epoch();
  }

  /** Null if there is no action. The result is for the thread that may use the blocks. */
  public @Nullable Revised revised() {
    if (refs.isEmpty()) {
      return first;
    }
    Revised origin =
        first != null
            ? first
            : Revised.never(Objects.requireNonNull(blocks.entry(refs.getFirst(), null).created()));
    Action action = origin.action();
    var revised = new Revised(action, new Revisions(origin), null);
    RevisionRef last = refs.getLast();
    if (last.revises()) {
      return revised;
    }
    RevisionEntry entry = blocks.entry(last, action);
    if (entry.images().size() != revised.current().writes().size()) {
      return revised; // It is a draft on top of another epoch's work, and is yet to be judged
      // again.
    }
    List<Write> writes = withImages(revised.current().writes(), entry.images()::get, entry, last);
    return new Revised(action, revised.revisions(), writes);
  }

  private List<Write> withImages(
      List<Write> writes, IntFunction<Cells> near, RevisionEntry entry, RevisionRef ref) {
    var whole = new ArrayList<Write>(writes.size());
    int from = 0;
    for (int index = 0; index < writes.size(); index++) {
      int to = from;
      while (to < entry.far().size() && entry.far().get(to).write() == index) {
        to++;
      }
      Cells image = near.apply(index);
      List<RevisionEntry.FarImage> far = entry.far().subList(from, to);
      whole.add(
          writes
              .get(index)
              .withBefore(far.isEmpty() ? image : Cells.deferred(() -> load(image, far, ref))));
      from = to;
    }
    return whole;
  }

  private Cells load(Cells near, List<RevisionEntry.FarImage> far, RevisionRef ref) {
    Cells cells = near;
    for (RevisionEntry.FarImage image : far) {
      Value value = blocks.value(ref.epoch(), image.address());
      cells = cells.with(image.cell(), value);
    }
    return cells;
  }

  /** Keeps only the latest in memory. */
  private final class Revisions extends AbstractList<Revision> {
    private final Revised origin;
    private final List<RevisionRef> revising = new ArrayList<>(refs.size());
    private @Nullable Revision latest;

    Revisions(Revised origin) {
      this.origin = origin;
      for (RevisionRef ref : refs) {
        if (ref.revises()) {
          revising.add(ref);
        }
      }
    }

    @Override
    public int size() {
      return origin.revisions().size() + revising.size();
    }

    @Override
    public Revision get(int index) {
      int earlier = origin.revisions().size();
      if (index < earlier) {
        return origin.revisions().get(index);
      }
      if (index < size() - 1) {
        return load(revising.get(index - earlier));
      }
      if (latest == null) {
        latest = load(revising.get(index - earlier));
      }
      return latest;
    }

    private Revision load(RevisionRef ref) {
      RevisionEntry entry = blocks.entry(ref, origin.action());
      Revision revision = Objects.requireNonNull(entry.revision());
      if (entry.far().isEmpty()) {
        return revision;
      }
      List<Write> writes = revision.run().writes();
      return revision.with(
          revision.run().withWrites(withImages(writes, i -> writes.get(i).before(), entry, ref)));
    }
  }
}
