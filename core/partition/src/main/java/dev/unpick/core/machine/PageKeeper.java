package dev.unpick.core.machine;

import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.Sheet;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Catalog;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;

/** Keeps pages of the coordinator's books, unread, and gives them back after its resume. */
final class PageKeeper {
  private static final int MOST_SHEETS = 2048;

  /** Longer than a message stays on its way. */
  private static final long FENCE_MICROS = 10_000_000;

  private record Key(long place, long id) {
    byte[] bytes() {
      return ByteBuffer.allocate(2 * Long.BYTES).putLong(place).putLong(id).array();
    }
  }

  private final Parts parts;
  private final StateTable<Key, Sheet> sheets;

  // A page that arrives after the answer to a resumed coordinator would be missing from its books.
  // The fence ends, since a coordinator whose lineage is really lower must not wait for good.
  private long fence;
  private long fencedAt;

  private long purgedBefore;

  PageKeeper(Parts parts) {
    this.parts = parts;
    sheets = parts.staging().table(Spaces.KEPT_PAGES, Key::bytes, Sheet.CODEC);
  }

  /**
   * Call it before anything else of a message is taken, since its directive may rest on its pages.
   * Returns false if the message is from a history that has been given up.
   */
  boolean take(Envelope envelope, long now) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Books(BookMessage.Keep keep)) {
        if (keep.lineage() < fence && Math.abs(now - fencedAt) < FENCE_MICROS) {
          return false;
        }
        keep(keep);
      } else if (frame instanceof Frame.Books(BookMessage.Ask ask)) {
        fence = ask.lineage();
        fencedAt = now;
        parts.bars().add(ask.orders());
        answer(ask);
      } else if (frame instanceof Frame.Books(BookMessage.Bar bar)) {
        parts.bars().add(bar.orders());
      }
    }
    return true;
  }

  private void keep(BookMessage.Keep keep) {
    for (Sheet sheet : keep.sheets()) {
      var key = new Key(sheet.place(), sheet.id());
      if (sheet.place() >= purgedBefore && sheets.read(key) == null) {
        sheets.put(key, sheet);
      }
    }
    Sheet last = keep.sheets().getLast();
    var kept = new BookMessage.Kept(keep.after(), last.place(), last.id());
    parts.post().sendApart(Catalog.COORDINATOR, new Frame.Books(kept));
  }

  private void answer(BookMessage.Ask ask) {
    var found = new ArrayList<Sheet>();
    var quota = new Quota(MOST_SHEETS, BookMessage.ENOUGH_BYTES);
    sheets.visit(
        ask.from(),
        null,
        MOST_SHEETS,
        each -> {
          found.add(each.value());
          quota.spend(each.value().bytes().length);
          return !quota.isSpent();
        });
    byte[] next = {};
    if (quota.isSpent()) {
      byte[] last = new Key(found.getLast().place(), found.getLast().id()).bytes();
      next = Arrays.copyOf(last, last.length + 1);
    }
    var others =
        parts.bars().orders().stream()
            .filter(it -> it.logged() == null && it.lineage() != ask.lineage());
    var answer = new BookMessage.Found(ask.lineage(), ask.from(), found, next, others.toList());
    parts.post().send(Catalog.COORDINATOR, new Frame.Books(answer));
  }

  /** The sheets before a place may have erased keys, so a late repeat of one is not kept either. */
  void purgeBefore(long place) {
    if (place > purgedBefore) {
      purgedBefore = place;
      dropBefore(place);
    }
  }

  /** Deletes the sheets before a place. */
  void dropBefore(long place) {
    if (!sheets.scan(new byte[0], Keys.of(place), 1).isEmpty()) {
      parts.staging().clearBelow(Spaces.KEPT_PAGES, Keys.of(place));
    }
  }
}
