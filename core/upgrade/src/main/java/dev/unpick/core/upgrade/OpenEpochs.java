package dev.unpick.core.upgrade;

import static dev.unpick.model.store.Tables.Epoch.FORMER_DRAFTS;
import static dev.unpick.model.store.Tables.Epoch.FORMER_PUBLISHED;
import static dev.unpick.model.store.Tables.Epoch.FORMER_QUEUE;
import static dev.unpick.model.store.Tables.Epoch.FORMER_REMOTE;
import static dev.unpick.model.store.Tables.Epoch.FRONTIER;

import dev.unpick.core.history.Terms;
import dev.unpick.core.repair.InheritedWork;
import dev.unpick.core.replay.Cursor;
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.CommittedTimelines;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.store.WholeRevisions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the drafts, the queues and the remote values of open epochs, a batch at a time, since a
 * plan may be of any size. Their messages, rulings and tallies have not changed.
 */
final class OpenEpochs {
  private static final long ENDLESS = -1;

  // What a step of a remote cell's values says.
  private static final long UNCHANGED = 1;
  private static final long KNOWN = 4;

  private final int partition;
  private final Staging staging;
  private final Store store;
  private final int space;
  private final InheritedWork work;

  private record RemoteCell(int partition, RowRef row, int cell) {
    static void write(Encoder out, RemoteCell key) {
      out.number(key.partition).row(key.row).number(key.cell);
    }
  }

  private OpenEpochs(int partition, Staging staging, int space) {
    this.partition = partition;
    this.staging = staging;
    this.space = space;
    store = staging.store();
    work = new InheritedWork(staging, space);
  }

  /** Returns false, having changed nothing, if nothing is left. */
  static boolean convertSome(int group, Staging staging) {
    byte[] open = staging.store().get(Spaces.META, new byte[] {Tables.Meta.OPEN_EPOCHS});
    if (group == Catalog.COORDINATOR || open == null) {
      return group == Catalog.COORDINATOR && dropReports(staging);
    }
    for (long epoch : new Decoder(open).list(Decoder::number)) {
      int space = Spaces.ofEpoch(epoch);

      // A draft comes before the queue, whose offers are newer. An epoch that has only published
      // must still be marked. The frontier is dropped, and found again: drafts below it are made
      // again, and until they all have been, what they tell each other is not final.
      for (char tag :
          new char[] {FORMER_DRAFTS, FORMER_QUEUE, FORMER_REMOTE, FORMER_PUBLISHED, FRONTIER}) {
        byte[] end =
            tag == FORMER_REMOTE ? new byte[] {FORMER_REMOTE, 1} : new byte[] {(byte) (tag + 1)};
        var page =
            staging
                .store()
                .scan(space, new byte[] {(byte) tag}, end, Quota.ofBytes(QuotaMeter.LIMIT));
        if (!page.isEmpty()) {
          new OpenEpochs(group, staging, space).convert(tag, page);
          return true;
        }
      }
    }
    return false;
  }

  /** The coordinator would find the old frontier from the partitions' last reports. */
  private static boolean dropReports(Staging staging) {
    byte[] end = {Tables.Control.REPORTS + 1};
    var page =
        staging
            .store()
            .scan(
                Spaces.CONTROL,
                new byte[] {Tables.Control.REPORTS},
                end,
                Quota.ofBytes(QuotaMeter.LIMIT));
    page.forEach(report -> staging.put(Spaces.CONTROL, report.key(), null));
    return !page.isEmpty();
  }

  private void convert(char tag, List<Store.Entry> page) {
    var remote =
        new CommittedTimelines<RemoteCell, Value>(
            store,
            space,
            FORMER_REMOTE,
            RemoteCell::write,
            new Codec<>(Encoder::value, Decoder::value));
    for (Store.Entry entry : page) {
      byte[] key = Staging.untagged(entry.key());
      switch (tag) {
        case FORMER_DRAFTS -> draft(Keys.position(key), new Decoder(entry.value()));
        case FORMER_QUEUE -> visit(Keys.position(key), new Decoder(entry.value()));
        case FORMER_REMOTE -> remote(new Decoder(key, 1), remote);
        default -> {}
      }
      staging.put(space, entry.key(), null);
    }
    work.flush();
  }

  private void draft(Position position, Decoder in) {
    Action created = in.optional(HistoryCodec.ACTION.reader());
    var offer = new Visit.Offer(in.optional(Decoder::text), created);
    Revision revision = in.optional(HistoryCodec.REVISION.reader());
    Action action = Objects.requireNonNull(created != null ? created : find(position));
    work.visit(action.key(), position, Visit.inheriting(offer, revision));
    work.forecasts(position, in);
  }

  private void visit(Position position, Decoder in) {
    List<Cursor> cursors = in.list(Cursor.CODEC.reader());
    Visit.Offer offer = in.optional(Visit.Offer.CODEC.reader());
    // A call that only a draft has is visited for that draft.
    Action action = offer != null && offer.created() != null ? offer.created() : find(position);
    if (action != null) {
      work.visit(action.key(), position, Visit.of(offer, null));
    }
    for (Cursor cursor : cursors) {
      long lastClock = cursor.lastClock() == ENDLESS ? Long.MAX_VALUE : cursor.lastClock();
      RowRef row = cursor.row();
      if (row == null) {
        work.sweep(cursor.term(), Terms.reads(cursor.cells()), position, lastClock);
      } else {
        String key = Terms.isRange(row) ? row.key().substring(1) : RowRef.partitionKey(row.key());
        work.visit(key, position, Visit.of(cursor));
      }
    }
  }

  private void remote(Decoder key, CommittedTimelines<RemoteCell, Value> steps) {
    var cell = new RemoteCell(key.count(), key.row(), key.count());
    var step = steps.ceiling(cell, Position.START, Cells.ALL);
    while (step != null) {
      var next = steps.next(cell, step.position(), Cells.ALL);
      if (step.mask() != UNCHANGED) {
        // A stretch ends at the successor of its last point, or where a later one begins.
        Position end = Objects.requireNonNull(next).position();
        var last = new Position(end.clock(), end.partition(), end.suffix().replaceFirst("\0$", ""));
        Value value = step.mask() == KNOWN ? step.value() : null;
        work.assign(
            new RemoteValues.Assignment(
                cell.partition, cell.row, cell.cell, step.position(), last, value));
      }
      step = next;
    }
  }

  private @Nullable Action find(Position position) {
    boolean live = position.isLive() && position.partition() == partition;
    byte[] record = live ? store.record(position.clock()) : null;
    if (record != null) {
      return HistoryCodec.ACTION.decode(record);
    }
    Revised published = WholeRevisions.get(store, position);
    return published == null ? null : published.action();
  }
}
