package dev.unpick.model.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Who a verified token says is asking.
 *
 * @param via the principals and grants that delegated to it, and its {@link Labels}. Revoking any
 *     of them revokes it
 */
public record Caller(String principal, List<String> via) {
  /** How the name of a grant begins. */
  public static final String GRANT = "grant:";

  /** How the name of a person who has signed on begins. The rest of it names them too. */
  public static final String PERSON = "person:";

  /** What parts a delegate's own name from its delegator's. */
  public static final String DELEGATED = "~";

  /** Outside effects that go into a service. Only it may invoke internal handlers. */
  public static final Caller EFFECTS = of("$effects");

  public static Caller of(String principal) {
    return new Caller(principal, List.of());
  }

  /** The principal at the start of a delegate's name, or else the name itself. */
  public static String rootOf(String principal) {
    int mark = principal.indexOf(DELEGATED);
    return mark < 0 ? principal : principal.substring(0, mark);
  }

  /**
   * The names by which a principal can be revoked: its own, each delegator's and, last, a person's
   * without {@link #PERSON}.
   */
  public static List<String> namesOf(String principal) {
    var names = new ArrayList<String>();
    for (int end = principal.length(); end > 0; end = principal.lastIndexOf(DELEGATED, end - 1)) {
      names.add(principal.substring(0, end));
    }
    if (principal.startsWith(PERSON)) {
      names.add(rootOf(principal).substring(PERSON.length()));
    }
    return names;
  }

  /** The same for all names that may be one operator's, and so give only one approval. */
  public static String operatorOf(String principal) {
    return namesOf(principal).getLast();
  }

  /** Whether this principal, or one that it has its authority from, is among some. */
  public boolean isAmong(Predicate<String> principals) {
    return principals.test(principal) || via.stream().anyMatch(principals);
  }

  /** What it is told while it is blocked. */
  public Reply revoked() {
    List<String> labels = Labels.among(via);
    String others = labels.isEmpty() ? "" : Labels.after(", or one of its labels", labels) + ",";
    return Reply.refuse(Problem.REVOKED, principal + others + " is revoked");
  }
}
