package dev.unpick.core.coordinator;

import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.AuditCommand.NameAccount;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each account one name, and each name one account. A subject at two issuers is one account
 * if one key has vouched for both. Otherwise the cluster file must say whether it is, and what it
 * says now overrules what it has said.
 *
 * @param numbers those of the trail's entries, by hashes that are seeded with these constants
 */
record AccountNames(AuditTrail trail, StateTable<Long, Long> numbers) {
  private static final int ACCOUNT = 1;
  private static final int NAME = 2;
  private static final int VOUCHED = 3;

  /** Of a subject's first account. The numbers after it are for its others. */
  private static final int SUBJECT = 4;

  AuditEntry name(NameAccount naming, long now) {
    String vouched = naming.subject() + " by " + naming.signer();
    AuditEntry entry =
        ownIssuers(naming)
            .map(issuer -> find(ACCOUNT, accountAt(issuer, naming)))
            .filter(Objects::nonNull)
            .filter(it -> !beganAt(naming.differsFrom().stream(), it, naming))
            .min(Comparator.comparingLong(AuditEntry::number))
            .or(
                () ->
                    Optional.ofNullable(find(VOUCHED, vouched))
                        .filter(it -> !isAnothers(it, naming)))
            .orElseGet(() -> add(naming, now));
    // The order of its issuers is not kept, so only its first can tell who had the name.
    if (isAnothers(entry, naming) && !beganAt(ownIssuers(naming), entry, naming)) {
      throw cannotTell(entry);
    }
    put(ACCOUNT, accountAt(naming.issuer(), naming), entry);
    put(VOUCHED, vouched, entry);
    return entry;
  }

  private AuditEntry add(NameAccount naming, long now) {
    String account = accountAt(naming.issuer(), naming);
    int place = SUBJECT;
    for (AuditEntry twin; (twin = find(place, naming.subject())) != null; place++) {
      if (twin.detail().equals(account)) {
        return twin;
      }
      if (!isAnothers(twin, naming)) {
        throw cannotTell(twin);
      }
    }
    String name = naming.name();
    for (int holder = 2; find(NAME, name) != null; holder++) {
      name = naming.name() + "/" + holder;
    }
    var author = new Control.Author(name, "It is new here", account);
    AuditEntry entry = trail.add(new AuditCommand.Note(author, "account", account), now);
    put(NAME, name, entry);
    put(place, naming.subject(), entry);
    return entry;
  }

  private boolean isAnothers(AuditEntry entry, NameAccount naming) {
    return naming.differsFrom().stream()
        .anyMatch(issuer -> entry.equals(find(ACCOUNT, accountAt(issuer, naming))));
  }

  private static boolean beganAt(Stream<String> issuers, AuditEntry entry, NameAccount naming) {
    return issuers.anyMatch(issuer -> entry.detail().equals(accountAt(issuer, naming)));
  }

  private static Stream<String> ownIssuers(NameAccount naming) {
    return Stream.concat(Stream.of(naming.issuer()), naming.sameAs().stream());
  }

  private static Refusal cannotTell(AuditEntry known) {
    return new Refusal(
        Problem.FORBIDDEN,
        "This cluster knows %s, and cannot tell whether that is you. List that issuer under oidc.sameAs or oidc.differsFrom in the cluster file"
            .formatted(known.detail()));
  }

  private static String accountAt(String issuer, NameAccount naming) {
    return naming.subject() + " at " + issuer;
  }

  private @Nullable AuditEntry find(int kind, String text) {
    Long number = numbers.get(Hashes.of(kind, text));
    return number == null ? null : trail.entry(number);
  }

  private void put(int kind, String text, AuditEntry entry) {
    numbers.put(Hashes.of(kind, text), entry.number());
  }
}
