package dev.unpick.core.outbox;

/**
 * A loss may have changed what an effect's receiver holds, and nobody has said what that is. This
 * is how far a {@link Statements statement} can tell.
 */
enum Unheard {
  /** Whatever stands of it has the key on record, or another of its own. */
  OWN_KEYS,
  /**
   * It may stand under another action's key, or has taken a step since the loss, which a statement
   * may be too old to show. So that can only confirm the record.
   */
  ANY_KEY,
  /** It may have changed hands, which no receiver hears of. Only a word about this effect does. */
  HANDED_OVER
}
