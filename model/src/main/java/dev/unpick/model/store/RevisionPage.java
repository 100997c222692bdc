package dev.unpick.model.store;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.util.ArrayList;
import java.util.List;

/**
 * The published revisions of the actions in one range of positions. It is stored in {@link
 * Spaces#REVISION_INDEX} under the end of its range, so one seek finds the page of any position.
 *
 * @param until excluded
 * @param items in position order; the owner of the index changes the list in place
 */
public record RevisionPage(Position from, Position until, List<Item> items) {
  public static final Codec<RevisionPage> CODEC =
      new Codec<>(RevisionPage::write, RevisionPage::read);

  /** The references are oldest first. */
  public record Item(Position position, List<RevisionRef> refs) {}

  /**
   * The page that covers a position. Where nothing was published, or all has expired, it is new.
   */
  public static RevisionPage of(StoreReader store, Position position) {
    var found = store.scan(Spaces.REVISION_INDEX, Keys.of(position.successor()), null, 1);
    RevisionPage page = found.isEmpty() ? null : CODEC.decode(found.getFirst().value());
    return page != null && page.covers(position)
        ? page
        : new RevisionPage(
            Position.START, page == null ? Position.END : page.from, new ArrayList<>());
  }

  public boolean covers(Position position) {
    return !position.isBefore(from) && position.isBefore(until);
  }

  public List<RevisionRef> refs(Position position) {
    int index = indexOf(position);
    return index < 0 ? List.of() : items.get(index).refs;
  }

  /** The index of a position's item, or the complement of where it would be. */
  public int indexOf(Position position) {
    int low = 0;
    int high = items.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = items.get(middle).position.compareTo(position);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return ~low;
  }

  private static void write(Encoder out, RevisionPage page) {
    out.position(page.from).position(page.until).number(page.items.size());
    long clock = page.from.clock();
    for (Item item : page.items) {
      Position at = item.position;
      out.number(at.clock() - clock).number(at.partition()).text(at.suffix());
      clock = at.clock();
      out.number(item.refs.size());
      for (RevisionRef ref : item.refs) {
        out.number(ref.epoch() << 1 | (ref.revises() ? 1 : 0)).number(ref.address());
      }
    }
  }

  private static RevisionPage read(Decoder in) {
    var page = new RevisionPage(in.position(), in.position(), new ArrayList<>());
    long clock = page.from.clock();
    for (int left = in.length(); left > 0; left--) {
      clock += in.number();
      page.items.add(
          new Item(new Position(clock, in.count(), in.text()), in.list(RevisionPage::readRef)));
    }
    return page;
  }

  private static RevisionRef readRef(Decoder in) {
    long head = in.number();
    return new RevisionRef(head >>> 1, in.number(), (head & 1) != 0);
  }
}
