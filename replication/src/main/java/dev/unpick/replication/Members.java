package dev.unpick.replication;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a group.
 *
 * @param learners are sent the log, and count for nothing until they have caught up
 */
public record Members(List<String> voters, List<String> learners) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,199}");

  public Members {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    Stream.concat(voters.stream(), learners.stream()).forEach(Members::checkName);
  }

  public static Members of(List<String> voters) {
    return new Members(voters, List.of());
  }

  /** Reads what {@link #toString} writes. */
  public static Members parse(String text) {
    int slash = text.indexOf('/');
    return new Members(names(text.substring(0, slash)), names(text.substring(slash + 1)));
  }

  /** Whatever their order. */
  public boolean hasSameAs(@Nullable Members other) {
    return other != null
        && Set.copyOf(voters).equals(Set.copyOf(other.voters))
        && Set.copyOf(learners).equals(Set.copyOf(other.learners));
  }

  @Override
  public String toString() {
    return String.join(",", voters) + "/" + String.join(",", learners);
  }

  private static List<String> names(String list) {
    return list.isEmpty() ? List.of() : List.of(list.split(",", -1));
  }

  private static void checkName(String node) {
    if (!NAME.matcher(node).matches()) {
      throw new IllegalArgumentException(
          "A node's name is 1 to 200 letters, digits, dots, dashes and underscores, not: " + node);
    }
  }
}
