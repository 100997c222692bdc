package dev.unpick.model.api;

import java.util.List;

/** A command for the coordinator's list of {@link AuditEntry}s. */
public sealed interface AuditCommand extends Command {
  /** Adds an entry, unless the author's key has added the same one. Answered with that entry. */
  record Note(Control.Author author, String action, String detail) implements AuditCommand {}

  /**
   * A {@link Command.Vouch} for an order about replicas or nodes. A coordinator that may have lost
   * a revocation gives no word.
   */
  record Admit(Caller caller) implements AuditCommand {}

  /** Like a {@link Note}, for an entry that its repair lists too. */
  record NoteVerification(Control.Author author, long repair, String detail)
      implements AuditCommand {}

  /**
   * Names a provider's account, unless it has a name. Answered with the entry that named it.
   *
   * @param signer the thumbprint of the key that vouches for the subject
   * @param sameAs earlier issuers that had the same accounts
   * @param differsFrom those that had others
   */
  record NameAccount(
      String subject,
      String issuer,
      String signer,
      List<String> sameAs,
      List<String> differsFrom,
      String name)
      implements AuditCommand {}

  /** A repair's latest, newest first. */
  record ListVerifications(long repair) implements AuditCommand {}

  /** Newest first. */
  record ListEntries(long beforeNumber, int limit) implements AuditCommand {}
}
