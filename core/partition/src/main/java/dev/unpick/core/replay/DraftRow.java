package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The chains of a row that a draft changes, or that it has looked into. */
final class DraftRow {
  static final Comparator<DraftRow> ORDER =
      (one, other) -> Publication.ROW_ORDER.compare(one.ref, other.ref);

  final RowRef ref;
  private final KeyDraft draft;
  private @Nullable Chain[] chains = {};

  /** The cells that have had a step. */
  long changed;

  /** Whether it has changed since the draft was last spilled. */
  boolean dirty;

  CounterMarks.@Nullable Mark counterMark;

  DraftRow(RowRef ref, KeyDraft draft) {
    this.ref = ref;
    this.draft = draft;
  }

  @Nullable Chain find(int cell) {
    return cell < chains.length ? chains[cell] : null;
  }

  Chain chain(int cell) {
    Chain chain = find(cell);
    return chain != null ? chain : keep(cell, new Chain(draft, ref));
  }

  private Chain keep(int cell, Chain chain) {
    if (cell >= chains.length) {
      chains = Arrays.copyOf(chains, cell + 1);
    }
    chains[cell] = chain;
    return chain;
  }

  void dropStoredPages() {
    for (Chain chain : chains) {
      if (chain != null) {
        chain.dropStoredPages();
      }
    }
  }

  /** A view of some of its changed cells. */
  DraftRow only(long cells) {
    var part = new DraftRow(ref, draft);
    part.chains = chains;
    part.changed = changed & cells;
    return part;
  }

  Segment.RowMark mark() {
    long wrong = 0;
    for (long rest = changed; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      wrong |= Step.differs(chain(cell).before(Position.END)) ? Cells.bit(cell) : 0;
    }
    return new Segment.RowMark(ref, wrong, changed);
  }

  /** See {@link Chain#write}. */
  byte[] encode(ToLongFunction<byte[]> pages) {
    var out = new Encoder().mask(mark().wrong()).mask(changed);
    for (long rest = changed; rest != 0; rest &= rest - 1) {
      chain(Cells.first(rest)).write(out, pages);
    }
    return out.toBytes();
  }

  static DraftRow decode(RowRef ref, byte[] bytes, KeyDraft draft) {
    var in = new Decoder(bytes);
    var row = new DraftRow(ref, draft);
    row.changed = readMark(ref, in).changed();
    for (long rest = row.changed; rest != 0; rest &= rest - 1) {
      row.keep(Cells.first(rest), Chain.read(in, draft, ref));
    }
    return row;
  }

  static Segment.RowMark readMark(RowRef ref, Decoder in) {
    return new Segment.RowMark(ref, in.mask(), in.mask());
  }
}
