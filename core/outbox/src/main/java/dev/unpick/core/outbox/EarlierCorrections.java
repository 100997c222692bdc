package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * Earlier releases did not note which effects shared a correction. One pass over the entries sorts
 * those that they corrected by addressee, since any of one addressee's may have shared a message.
 * The same pass keeps the entries that people answered, which those releases let expire.
 */
final class EarlierCorrections {
  /** In place of the key of a shared correction. */
  static final String UNRECORDED = "?";

  private static final String DONE = "done";
  private static final int ENTRIES_PER_PUMP = 256;

  private final Staging staging;
  private final OutboxStore store;
  private final Kinds kinds;
  private final Register<String> nextKey;

  EarlierCorrections(Staging staging, OutboxStore store, Kinds kinds) {
    this.staging = staging;
    this.store = store;
    this.kinds = kinds;
    nextKey = nextKey(staging);
  }

  private static Register<String> nextKey(Staging staging) {
    return staging.register(
        OutboxStore.QUEUES,
        Tables.OutboxQueues.EARLIER_CORRECTIONS,
        Codec.json(String.class),
        DONE);
  }

  static void begin(Staging staging) {
    nextKey(staging).set("");
  }

  boolean isDone() {
    return nextKey.get().equals(DONE);
  }

  void advance() {
    if (isDone()) {
      return;
    }
    byte[] from = HexFormat.of().parseHex(nextKey.get());
    List<Store.Entry> page =
        staging.store().scan(OutboxStore.ENTRIES, from, null, Quota.page(ENTRIES_PER_PUMP));
    for (Store.Entry stored : page) {
      Entry entry = EntryCodec.ENTRY.decode(stored.value());
      if (!entry.words.decisions().isEmpty()) {
        store.retained(List.of(entry.id)).forEach(store::keepIfAnswered);
      }
      entry.listings.stream()
          .filter(this::isOne)
          .forEach(listing -> store.corrected(List.of(entry), setOf(listing)));
    }
    nextKey.set(page.isEmpty() ? DONE : HexFormat.of().formatHex(page.getLast().key()) + "00");
  }

  /** Whether an earlier release made a listing's compensation, and that was a correction. */
  boolean isOne(Entry.Listing listing) {
    if (listing.takenBack() == null || !listing.compensation().equals(UNRECORDED)) {
      return false;
    }
    EffectKind<?> kind = kinds.latest(listing.takenBack().kind());
    return kind != null && kind.compensation() instanceof Compensation.Correction;
  }

  /** The effects that such a correction may have covered. */
  List<Entry> mayHaveShared(Entry.Listing listing) {
    if (!isDone()) {
      throw new Refusal(
          Problem.UNAVAILABLE, "The corrections from before the upgrade are still being read");
    }
    return store.correctedBy(setOf(listing));
  }

  /** An origin's corrections, with those that only its listings show put before the others. */
  static List<ConfirmedCorrection> told(Entry origin, Reconciler reconciler) {
    var all = new ArrayList<>(origin.told);
    Entry.Listing later = null;
    for (Entry.Listing listing : origin.listings.reversed()) {
      Run.Effect before = listing.takenBack();
      if (before == null || !listing.compensation().equals(UNRECORDED)) {
        continue;
      }
      boolean isShared = later != null && listing.hasSameCompensation(later);
      later = listing;
      String message = reconciler.takenBackKey(origin, listing);
      List<ConfirmedCorrection> since = ConfirmedCorrection.about(all, message);
      if (isShared
          || !reconciler.isCorrected(origin.holding(before))
          || since.stream().anyMatch(it -> it.key().equals(ConfirmedCorrection.keyOf(listing)))) {
        continue;
      }
      boolean isHeld = reconciler.family.holds(origin, message);
      Run.Effect after =
          !since.isEmpty() ? since.getFirst().before() : isHeld ? origin.held : listing.right();
      // A failure that has been made up for counts no more.
      Entry failure = reconciler.family.store().find(origin.linkedId(listing.repair()));
      boolean failed = failure != null && failure.held != null && !failure.isRight();
      all.addFirst(
          new ConfirmedCorrection(
              message, ConfirmedCorrection.keyOf(listing), before, after, failed));
    }
    return List.copyOf(all);
  }

  private static String setOf(Entry.Listing listing) {
    Run.Effect sent = Objects.requireNonNull(listing.takenBack());
    return UNRECORDED + sent.kind() + " " + sent.reference();
  }
}
