package dev.unpick.core;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;

/**
 * Writes what a service's code sends to others. It throws an {@link IllegalArgumentException} for
 * what could never be read, so that the sender fails before anything is acknowledged.
 */
public final class Inputs {
  private Inputs() {}

  /** The payload of an effect, a reversal or a correction. */
  public static <P extends Record> String payload(Catalog release, EffectKind<P> kind, P payload) {
    if (!(kind.route() instanceof EffectKind.Inside<P>(var endpoint))) {
      return Json.admit(Json.write(payload));
    }
    String input = write(release.serviceOrThrow(endpoint.service()), endpoint, payload);
    if (input.length() > Limits.INPUT_CHARS) {
      throw new IllegalArgumentException(
          "An input has at most " + Limits.INPUT_CHARS + " characters");
    }
    return input;
  }

  public static <I extends Record> String write(Deployment callee, Endpoint<I> endpoint, I input) {
    String json = Json.admit(Json.write(input));
    if (callee.takes(endpoint.name(), json)) {
      return json;
    }
    // The callee may have a record of its own, without the caller's methods.
    String components = Json.writeComponents(input);
    if (!callee.takes(endpoint.name(), components)) {
      // What fits the caller's own declaration waits for a release that takes it.
      try {
        Json.read(components, endpoint.input());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s could not read this input: %s. Only a @Nullable component may be null"
                .formatted(endpoint, e.getMessage()),
            e);
      }
    }
    return components;
  }
}
