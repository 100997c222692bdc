package dev.unpick.model.view;

import java.util.List;

/**
 * A principal that a sample of history found.
 *
 * @param share its part of the sampled requests, from 0 to 1
 * @param handlers what it was seen to invoke, as {@code service.handler}
 */
public record PrincipalShare(
    String principal, double share, List<String> handlers, long lastSeenMicros) {}
