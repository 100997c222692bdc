package dev.unpick.core.coordinator;

import dev.unpick.core.books.Sheet;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;

/** The end of the chain of pages that a coordinator's store has applied. */
public record LastSheet(long place, long id, long lineage) {
  private static final byte[] KEY = {Tables.Control.LAST_SHEET};

  static final Codec<LastSheet> CODEC =
      new Codec<>(
          (out, it) -> out.number(it.place).fixed(it.id).number(it.lineage),
          in -> new LastSheet(in.number(), in.fixed(), in.number()));

  static LastSheet of(Sheet sheet) {
    return new LastSheet(sheet.place(), sheet.id(), sheet.lineage());
  }

  /** The first page follows an empty store, or the last batch of a release that made no pages. */
  static LastSheet in(Store store) {
    byte[] stored = store.get(Spaces.CONTROL, KEY);
    return stored == null
        ? new LastSheet(0, ValueFormat.lastLeadersBatch(store), 0)
        : CODEC.decode(stored);
  }

  /**
   * What the next sheet has as its {@link Sheet#previous}. A conversion makes no page, so a page
   * fits only a store of its own format.
   */
  long link() {
    return Hashes.of(Hashes.of(0, ValueFormat.CURRENT), id);
  }

  /** Call it in a batch that changes the books and makes no page. No page then fits the store. */
  public static void endChain(Staging staging) {
    LastSheet last = in(staging.store());
    Batch.Put other = new LastSheet(last.place, Hashes.of(last.id, 1), last.lineage).asPut();
    staging.put(other.space(), other.key(), other.value());
  }

  Batch.Put asPut() {
    return new Batch.Put(Spaces.CONTROL, KEY, CODEC.encode(this));
  }
}
