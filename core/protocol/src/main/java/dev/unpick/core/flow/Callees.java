package dev.unpick.core.flow;

import dev.unpick.model.DeclaredOutputs;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The handlers that some code may call.
 *
 * @param until by {@code service.handler}, {@code service} or {@code *}: the last clock value at
 *     which that code was active
 */
public record Callees(Map<String, Long> until) {
  private static final String EVERY = "*";

  public static final Callees NONE = new Callees(Map.of());
  public static final Callees ANY = new Callees(Map.of(EVERY, Long.MAX_VALUE));

  public static final Codec<Callees> CODEC =
      new Codec<>(
          (out, callees) -> out.map(callees.until, Encoder::text, Encoder::number),
          in -> new Callees(in.map(Decoder::text, Decoder::number)));

  static Callees of(DeclaredOutputs declared) {
    var until = new TreeMap<String, Long>();
    for (DeclaredOutputs.Target target : declared.calls()) {
      String handler = target.handler();
      until.put(target.service() + (handler == null ? "" : "." + handler), Long.MAX_VALUE);
    }
    return declared.callsAnything() ? ANY : new Callees(until);
  }

  public boolean areAny() {
    return until.containsKey(EVERY);
  }

  boolean include(String service, String handler) {
    return areAny() || until.containsKey(service) || until.containsKey(service + "." + handler);
  }

  /** It may say no where a whole service stands for its handlers. */
  public boolean include(Callees others) {
    return areAny() || until.keySet().containsAll(others.until.keySet());
  }

  /** Those in some services. */
  public Callees in(Set<String> services) {
    var some = new TreeMap<String, Long>();
    until.forEach(
        (name, clock) -> {
          if (name.equals(EVERY)) {
            services.forEach(service -> some.merge(service, clock, Math::max));
          } else if (services.contains(serviceOf(name))) {
            some.merge(name, clock, Math::max);
          }
        });
    return new Callees(some);
  }

  Set<String> services() {
    return until.keySet().stream().map(Callees::serviceOf).collect(Collectors.toSet());
  }

  private static String serviceOf(String name) {
    int dot = name.indexOf('.');
    return dot < 0 ? name : name.substring(0, dot);
  }

  public Callees plus(Callees others) {
    var union = new TreeMap<>(until);
    others.until.forEach((name, clock) -> union.merge(name, clock, Math::max));
    return new Callees(union);
  }

  /** The same, of code that was replaced at a clock value. */
  public Callees endingAt(long clock) {
    var ended = new TreeMap<>(until);
    ended.replaceAll((_, _) -> clock);
    return new Callees(ended);
  }

  /** Those of the actions from a clock value on. */
  public Callees since(long clock) {
    var left = new TreeMap<>(until);
    left.values().removeIf(last -> last < clock);
    return new Callees(left);
  }

  /** It is never 0. */
  public long digest() {
    long sum = 0;
    for (var each : until.entrySet()) {
      sum += Hashes.of(each.getValue(), each.getKey());
    }
    return sum | 1;
  }
}
