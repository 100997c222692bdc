package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import dev.unpick.model.view.Blanks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What stays for ever of an erased action's effect: its kind, its statuses, and who said what. */
final class ErasedEntries {
  private ErasedEntries() {}

  static boolean isBlank(Entry entry) {
    return entry.key.equals(Blanks.ERASED);
  }

  static Entry blankCopyOf(Entry entry) {
    Entry copy = EntryCodec.ENTRY.decode(EntryCodec.ENTRY.encode(entry));
    copy.key = Blanks.ERASED;
    copy.wanted = blankIfAny(entry.wanted);
    copy.held = blankIfAny(entry.held);
    copy.answer = "";
    copy.operation = null;
    copy.told = List.of();
    copy.transfers.endWait();
    Transfers.Loan loan = copy.transfers.loan();
    copy.transfers.lend(loan == null ? null : new Transfers.Loan(loan.lender(), "", 0));
    copy.listings = entry.listings.stream().map(ErasedEntries::blank).toList();
    return copy;
  }

  private static Entry.Listing blank(Entry.Listing listing) {
    return new Entry.Listing(
        listing.repair(),
        listing.status(),
        blank(listing.subject()),
        blankIfAny(listing.right()),
        blankIfAny(listing.takenBack()),
        listing.takenBackOperation(),
        listing.takenBackRelease(),
        "",
        listing.compensation());
  }

  private static Run.@Nullable Effect blankIfAny(Run.@Nullable Effect effect) {
    return effect == null ? null : blank(effect);
  }

  static Run.Effect blank(Run.Effect effect) {
    return new Run.Effect(effect.name(), effect.kind(), Blanks.ERASED, Blanks.VALUE);
  }
}
