package dev.unpick.core.inspect;

import dev.unpick.model.api.Caller;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who is looking at decisions, or making them.
 *
 * @param ownOnly whether it is limited to the decisions about its own requests
 * @param reach the services, and handlers as {@code service.handler}, for which it may do so; null
 *     for all
 * @param readable the services whose values it may be shown
 * @param seal a keyed function for the hashes in {@code seen}, which would give hidden values away
 */
public record Viewer(
    Caller caller,
    boolean ownOnly,
    @Nullable List<String> reach,
    Predicate<String> readable,
    LongUnaryOperator seal) {
  public static Viewer operator(String principal) {
    return new Viewer(Caller.of(principal), false, null, _ -> true, LongUnaryOperator.identity());
  }

  public static Viewer agent(Caller caller) {
    return new Viewer(caller, true, null, _ -> true, LongUnaryOperator.identity());
  }

  /** A decision's {@code seen}, as this viewer is shown it and passes it back. */
  String seen(long fingerprint) {
    return Long.toHexString(seal.applyAsLong(fingerprint));
  }

  boolean reaches(String service) {
    return reach == null || reach.stream().anyMatch(it -> (it + ".").startsWith(service + "."));
  }
}
