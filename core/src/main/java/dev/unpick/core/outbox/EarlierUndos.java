package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.Undone;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import java.util.List;
import java.util.Objects;

/**
 * Earlier releases let a person undo a posting that its sender also reversed. After the upgrade a
 * ledger tells the senders which postings those were. Somebody may have made up for it by hand, so
 * a sender that has reversed one only asks.
 */
record EarlierUndos(
    Staging staging,
    Register<Position> cursor,
    Book book,
    Listings listings,
    Mailboxes mailboxes,
    Reconciler reconciler) {
  private static final int ACTIONS_PER_PUMP = 256;

  static Register<Position> cursor(Staging staging) {
    return staging.register(
        Book.QUEUES, 'D', new Codec<>(Encoder::position, Decoder::position), Position.END);
  }

  /** In a ledger, reads on through the actions that repairs have touched. */
  void advance() {
    if (cursor.get().equals(Position.END)) {
      return;
    }
    var archive = new Archive(staging.store());
    List<Position> page = archive.revisedPositions(cursor.get(), Quota.page(ACTIONS_PER_PUMP));
    for (Position position : page) {
      byte[] record = position.isLive() ? staging.store().record(position.clock()) : null;
      if (record != null
          && HistoryCodec.ACTION.decode(record).origin() instanceof Origin.Request request
          && request.isPosting()
          && Objects.requireNonNull(archive.revised(position)).isChangedByHand()) {
        String key = request.idempotencyKey();
        mailboxes.send(EffectId.partitionOf(key), new Undone(key));
      }
    }
    cursor.set(page.isEmpty() ? Position.END : page.getLast());
  }

  /** In a sender, asks about the posting with a key if that has been reversed. */
  void hear(String key, long now) {
    for (Entry entry : book.at(EffectId.clockOf(key))) {
      // Today's ledger refuses such a reversal, and a person then says that it has happened.
      if (entry.decisions.stream().noneMatch(word -> word.resolution() == Resolution.HAPPENED)) {
        entry.listings.stream()
            .filter(it -> it.takenBack() != null && reconciler.takenBackKey(entry, it).equals(key))
            .findFirst()
            .ifPresent(reversed -> ask(entry, reversed, now));
      }
    }
  }

  private void ask(Entry sender, Entry.Listing reversed, long now) {
    var linked =
        new Entry(
            new EffectId(sender.id.action(), sender.id.name() + "#twice-" + reversed.repair()));
    if (book.find(linked.id) == null) {
      Run.Effect posting = Objects.requireNonNull(reversed.takenBack());
      linked.wanted = posting;
      linked.question = Cause.TAKEN_BACK_TWICE;
      reconciler.family.adopt(sender, linked);
      listings.open(linked, reversed.repair(), posting);
      reconciler.reconcile(linked, now);
    }
  }
}
