package dev.unpick.model.view;

import java.util.List;
import java.util.stream.Stream;

/**
 * A principal or a label that a sample of history found.
 *
 * @param share its part of the sampled requests, from 0 to 1
 * @param handlers what it was seen to invoke, as {@code service.handler}
 */
public record PrincipalShare(
    String principal, double share, List<String> handlers, long lastSeenMicros) {
  public PrincipalShare times(double weight) {
    return new PrincipalShare(principal, share * weight, handlers, lastSeenMicros);
  }

  public PrincipalShare plus(PrincipalShare other) {
    return new PrincipalShare(
        principal,
        share + other.share,
        Stream.concat(handlers.stream(), other.handlers.stream()).distinct().sorted().toList(),
        Math.max(lastSeenMicros, other.lastSeenMicros));
  }
}
