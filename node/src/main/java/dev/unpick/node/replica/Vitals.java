package dev.unpick.node.replica;

/**
 * What a node has noticed of overload, and of its own slowness.
 *
 * @param droppedLookUps messages that asked for rows, and had waited until nobody awaited them
 * @param pausedNanos for how long its process could not run, in all
 * @param writeNanos the quickest recent write to its logs, or 0
 */
public record Vitals(long droppedLookUps, long pausedNanos, long writeNanos) {}
