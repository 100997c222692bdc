package dev.unpick.model.store;

import dev.unpick.model.Position;
import dev.unpick.model.Positions;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The published revisions of the actions in one range of positions. It is stored in {@link
 * Spaces#REVISION_INDEX} under the end of its range, so one seek finds the page of any position.
 * The owner of the index changes it in place.
 */
public final class RevisionPage {
  public static final Codec<RevisionPage> CODEC =
      new Codec<>(RevisionPage::write, RevisionPage::read);

  /** A change rewrites its whole page. */
  private static final int MOST_REFS = 32;

  // The words of a reference: its epoch and whether it revises, and its address.
  private static final int HEAD = 0;
  private static final int ADDRESS = 1;

  private Position from;
  private final Position until;

  /** An item for each reference. Those of one action are oldest first. */
  private Positions refs;

  /** The references are oldest first. */
  public record Item(Position position, List<RevisionRef> refs) {}

  /** An empty page. The end of its range is excluded. */
  public RevisionPage(Position from, Position until) {
    this(from, until, new Positions(2, MOST_REFS + 1));
  }

  private RevisionPage(Position from, Position until, Positions refs) {
    this.from = from;
    this.until = until;
    this.refs = refs;
  }

  /**
   * The page that covers a position. Where nothing was published, or all has expired, it is new.
   */
  public static RevisionPage of(StoreReader store, Position position) {
    var found = store.scan(Spaces.REVISION_INDEX, Keys.of(position.successor()), null, 1);
    RevisionPage page = found.isEmpty() ? null : CODEC.decode(found.getFirst().value());
    return page != null && page.covers(position)
        ? page
        : new RevisionPage(Position.START, page == null ? Position.END : page.from);
  }

  public Position from() {
    return from;
  }

  public Position until() {
    return until;
  }

  public boolean isEmpty() {
    return refs.size() == 0;
  }

  public boolean covers(Position position) {
    return !position.isBefore(from) && position.isBefore(until);
  }

  public List<RevisionRef> refs(Position position) {
    int index = refs.countBelow(position, false);
    if (!refs.isAt(index, position)) {
      return List.of();
    }
    var found = new ArrayList<RevisionRef>(1);
    do {
      long head = refs.word(index, HEAD);
      found.add(new RevisionRef(head >>> 1, refs.word(index, ADDRESS), (head & 1) != 0));
    } while (refs.isAt(++index, position));
    return found;
  }

  /** A copy, in position order. */
  public List<Item> items() {
    var items = new ArrayList<Item>();
    for (int index = 0; index < refs.size(); index += items.getLast().refs.size()) {
      items.add(new Item(refs.get(index), refs(refs.get(index))));
    }
    return items;
  }

  /** Adds an action's latest revision. Returns the lower part of the page, if it had to split. */
  public @Nullable RevisionPage add(Position position, RevisionRef ref) {
    int index = refs.countBelow(position, true);
    insert(index, position, ref.epoch() << 1 | (ref.revises() ? 1 : 0), ref.address());
    if (refs.size() <= MOST_REFS) {
      return null;
    }
    // Most come in rising order, so a split at the end leaves the lower page full.
    Position middle = refs.get(index == refs.size() - 1 ? index : refs.size() / 2);
    int at = refs.countBelow(middle, false);
    at = at > 0 ? at : refs.countBelow(middle, true);
    if (at == refs.size()) {
      return null;
    }
    var lower = new RevisionPage(from, refs.get(at), refs);
    refs = refs.cut(at);
    from = lower.until;
    return lower;
  }

  /** Removes the actions from one position up to another. Returns whether there were any. */
  public boolean remove(Position first, Position end) {
    int size = refs.size();
    refs.remove(refs.countBelow(first, false), refs.countBelow(end, false));
    return refs.size() < size;
  }

  private void insert(int index, Position position, long head, long address) {
    refs.insert(index, position);
    refs.setWord(index, HEAD, head);
    refs.setWord(index, ADDRESS, address);
  }

  private static void write(Encoder out, RevisionPage page) {
    Positions refs = page.refs;
    out.position(page.from).position(page.until).number(refs.size());
    long clock = page.from.clock();
    for (int index = 0; index < refs.size(); index++) {
      out.number(refs.clock(index) - clock).number(refs.issuer(index)).text(refs.suffix(index));
      out.number(refs.word(index, HEAD)).number(refs.word(index, ADDRESS));
      clock = refs.clock(index);
    }
  }

  private static RevisionPage read(Decoder in) {
    var page = new RevisionPage(in.position(), in.position());
    long clock = page.from.clock();
    for (int index = 0, size = in.length(); index < size; index++) {
      clock += in.number();
      page.insert(index, new Position(clock, in.count(), in.text()), in.number(), in.number());
    }
    return page;
  }
}
