package dev.unpick.model.view;

/**
 * An order to replay what version {@code from} of a handler did in a range with the active version,
 * {@code to}.
 */
public record PatchOrder(String service, String handler, int from, int to, TimeRange range) {}
