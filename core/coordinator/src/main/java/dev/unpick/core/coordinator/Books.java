package dev.unpick.core.coordinator;

import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/**
 * Says what of the coordinator's store is its books, which partitions keep copies of. That is every
 * table but those named here, so a new one is copied.
 */
final class Books {
  private Books() {}

  /**
   * @param key a key of the space, or its start
   */
  static boolean include(int space, byte[] key) {
    char tag = key.length == 0 ? 0 : (char) key[0];
    return switch (space) {
      // What it has heard of partitions, and what lives for minutes.
      case Spaces.PACKETS, Spaces.READ_SETS -> false;
      case Spaces.UNCOPIED_PAGES, Spaces.FETCHED_PAGES -> false;
      // A subscription has a secret, which the backup encrypts only in this space.
      case Spaces.WEBHOOKS -> tag != Tables.Webhooks.BY_NAME;
      case Spaces.META -> isOfMeta(tag);
      case Spaces.CONTROL -> isOfControl(tag);
      default -> true;
    };
  }

  private static boolean isOfMeta(char tag) {
    return switch (tag) {
      case Tables.Meta.VALUE_FORMAT, Tables.Meta.LEADERS_FORMAT, Tables.Meta.CONVERSION -> false;
      // An older reading only delays expiry.
      case Tables.Meta.UPTIME -> false;
      default -> true;
    };
  }

  private static boolean isOfControl(char tag) {
    return switch (tag) {
      // Partitions say these again in the roll call, and reviews begin anew.
      case Tables.Control.REPORTS,
          Tables.Control.ORDER_POSITIONS,
          Tables.Control.SILENCES,
          Tables.Control.LEADS_OF_DECISIONS,
          Tables.Control.LEADS_OF_STEPS ->
          false;
      // The senders of parcels still have their packets.
      case Tables.Control.RELAYED_PARCELS -> false;
      // Nodes keep the topology, and must be able to change it while partitions are halted.
      case Tables.Control.TOPOLOGY -> false;
      case Tables.Control.LAST_SHEET, Tables.Control.PAGE_UNDOS, Tables.Control.REBUILDING -> false;
      default -> true;
    };
  }
}
