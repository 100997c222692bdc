package dev.unpick.core.inspect;

import dev.unpick.model.api.Caller;
import java.util.function.Predicate;

/**
 * Who is looking at decisions, or making them.
 *
 * @param ownOnly whether it is limited to the decisions about its own requests
 * @param services the services in which it may do so
 * @param readable the services whose values it may be shown
 */
public record Viewer(
    Caller caller, boolean ownOnly, Predicate<String> services, Predicate<String> readable) {
  public static Viewer operator(String principal) {
    return new Viewer(Caller.of(principal), false, _ -> true, _ -> true);
  }

  public static Viewer agent(Caller caller) {
    return new Viewer(caller, true, _ -> true, _ -> true);
  }
}
