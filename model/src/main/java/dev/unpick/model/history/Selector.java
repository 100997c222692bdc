package dev.unpick.model.history;

import org.jspecify.annotations.Nullable;

/**
 * Which of a principal's requests a revocation cancels. A null part matches all.
 *
 * @param handler of that service, or {@link Action#EDIT}
 * @param keyPrefix of the partition key
 */
public record Selector(
    @Nullable String service, @Nullable String handler, @Nullable String keyPrefix) {
  public boolean matches(String actionsService, Action action) {
    return (service == null || service.equals(actionsService))
        && (handler == null || handler.equals(action.handler()))
        && (keyPrefix == null || action.key().startsWith(keyPrefix));
  }

  @Override
  public String toString() {
    String place = service == null ? "" : "in " + service + (handler == null ? "" : "." + handler);
    return (place + (keyPrefix == null ? "" : " for keys " + keyPrefix + "*")).strip();
  }
}
