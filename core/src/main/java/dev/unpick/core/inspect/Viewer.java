package dev.unpick.core.inspect;

import dev.unpick.model.api.Caller;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who is looking at decisions, or making them.
 *
 * @param ownOnly whether it is limited to the decisions about its own requests
 * @param reach the services, and handlers as {@code service.handler}, for which it may do so; null
 *     for all
 * @param readable the services whose values it may be shown
 */
public record Viewer(
    Caller caller, boolean ownOnly, @Nullable List<String> reach, Predicate<String> readable) {
  public static Viewer operator(String principal) {
    return new Viewer(Caller.of(principal), false, null, _ -> true);
  }

  public static Viewer agent(Caller caller) {
    return new Viewer(caller, true, null, _ -> true);
  }

  boolean reaches(String service) {
    return reach == null || reach.stream().anyMatch(it -> (it + ".").startsWith(service + "."));
  }
}
