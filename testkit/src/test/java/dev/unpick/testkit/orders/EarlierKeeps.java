package dev.unpick.testkit.orders;

import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.Spaces;
import dev.unpick.testkit.Group;
import java.util.List;
import java.util.Objects;

/** Release 0.5.0 did not note which cells were adds, in a row that a keep created. */
final class EarlierKeeps {
  private EarlierKeeps() {}

  /** Restarts a partition with one action's keeps in that form. */
  static void dropNotes(Group group, Position position) {
    group.stop(0);
    Revised now = Objects.requireNonNull(new Archive(group.store()).revised(position));
    List<Revision> revisions = now.revisions().stream().map(EarlierKeeps::unnoted).toList();
    byte[] whole = HistoryCodec.REVISED.encode(new Revised(now.action(), revisions, now.writes()));

    RevisionPage page = RevisionPage.of(group.store(), position);
    var others = new RevisionPage(page.from(), page.until());
    page.items().stream()
        .filter(item -> !item.position().equals(position))
        .forEach(item -> item.refs().forEach(ref -> others.add(item.position(), ref)));
    List<Batch.Put> puts =
        List.of(
            new Batch.Put(Spaces.REVISED, Keys.of(position), whole),
            new Batch.Put(
                Spaces.REVISION_INDEX, Keys.of(page.until()), RevisionPage.CODEC.encode(others)));
    long last = group.store().lastBatch();
    group.store().apply(new Batch(last + 1, last, puts, List.of(), List.of(), 0));
    group.start();
  }

  private static Revision unnoted(Revision revision) {
    List<Write> writes = revision.run().writes().stream().map(Write::effect).toList();
    return revision.isExecuted() ? revision : revision.with(revision.run().withWrites(writes));
  }
}
