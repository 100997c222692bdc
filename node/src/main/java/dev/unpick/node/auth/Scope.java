package dev.unpick.node.auth;

import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a token reaches, written as {@code orders:write billing.pay:call *:read}. Writing includes
 * reading and calling.
 *
 * @param callable services, and single handlers as {@code service.handler}
 */
public record Scope(Set<String> readable, Set<String> writable, Set<String> callable) {
  private static final String ANY = "*";
  private static final String NAME = "[A-Za-z][\\w-]*";
  private static final Pattern RIGHT =
      Pattern.compile("(\\*|%1$s|%1$s\\.%1$s(?=:call)):(read|write|call)".formatted(NAME));

  public static final Scope EVERYTHING = new Scope(Set.of(ANY), Set.of(ANY), Set.of());

  public static Scope parse(String text) {
    var readable = new HashSet<String>();
    var writable = new HashSet<String>();
    var callable = new HashSet<String>();
    for (String word : text.strip().split("[\\s,]+", -1)) {
      Matcher right = RIGHT.matcher(word);
      if (!right.matches()) {
        throw new IllegalArgumentException(
            "\"%s\" is not a right. Write SERVICE:read, SERVICE:write, SERVICE:call or SERVICE.HANDLER:call, with * for every service"
                .formatted(word));
      }
      (right.group(2).equals("call") ? callable : readable).add(right.group(1));
      if (right.group(2).equals("write")) {
        writable.add(right.group(1));
      }
    }
    return new Scope(Set.copyOf(readable), Set.copyOf(writable), Set.copyOf(callable));
  }

  public boolean reads(String service) {
    return readable.contains(ANY) || readable.contains(service);
  }

  public boolean writes(String service) {
    return writable.contains(ANY) || writable.contains(service);
  }

  public boolean calls(String service, String handler) {
    return callsAll(service) || callable.contains(service + "." + handler);
  }

  private boolean callsAll(String service) {
    return writes(service) || callable.contains(ANY) || callable.contains(service);
  }

  /** Whether it has any right at all in a service. */
  public boolean reaches(String service) {
    return reads(service)
        || callsAll(service)
        || callable.stream().anyMatch(right -> serviceOf(right).equals(service));
  }

  /** The services that it spells out. */
  public Stream<String> services() {
    return Stream.concat(readable.stream(), callable.stream().map(Scope::serviceOf))
        .filter(service -> !service.equals(ANY));
  }

  private static String serviceOf(String right) {
    int dot = right.indexOf('.');
    return dot < 0 ? right : right.substring(0, dot);
  }

  public boolean includes(Scope other) {
    return other.readable.stream().allMatch(this::reads)
        && other.writable.stream().allMatch(this::writes)
        && other.callable.stream().allMatch(it -> callsAll(serviceOf(it)) || callable.contains(it));
  }

  @Override
  public String toString() {
    return Stream.concat(
            readable.stream()
                .sorted()
                .map(service -> service + (writable.contains(service) ? ":write" : ":read")),
            callable.stream().sorted().map(right -> right + ":call"))
        .collect(joining(" "));
  }
}
