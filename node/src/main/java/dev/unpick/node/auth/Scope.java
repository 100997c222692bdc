package dev.unpick.node.auth;

import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The services that a token reaches, written as {@code orders:write *:read}. Writing includes
 * reading.
 */
public record Scope(Set<String> readable, Set<String> writable) {
  private static final String ANY = "*";
  private static final Pattern RIGHT = Pattern.compile("(\\*|[A-Za-z][\\w-]*):(read|write)");

  public static final Scope EVERYTHING = new Scope(Set.of(ANY), Set.of(ANY));

  public static Scope parse(String text) {
    var readable = new HashSet<String>();
    var writable = new HashSet<String>();
    for (String word : text.strip().split("[\\s,]+", -1)) {
      Matcher right = RIGHT.matcher(word);
      if (!right.matches()) {
        throw new IllegalArgumentException(
            "\"%s\" is not a right. Write SERVICE:read or SERVICE:write, with * for every service"
                .formatted(word));
      }
      readable.add(right.group(1));
      if (right.group(2).equals("write")) {
        writable.add(right.group(1));
      }
    }
    return new Scope(Set.copyOf(readable), Set.copyOf(writable));
  }

  public boolean reads(String service) {
    return readable.contains(ANY) || readable.contains(service);
  }

  public boolean writes(String service) {
    return writable.contains(ANY) || writable.contains(service);
  }

  public boolean includes(Scope other) {
    return other.readable.stream().allMatch(this::reads)
        && other.writable.stream().allMatch(this::writes);
  }

  @Override
  public String toString() {
    return readable.stream()
        .sorted()
        .map(service -> service + (writable.contains(service) ? ":write" : ":read"))
        .collect(joining(" "));
  }
}
