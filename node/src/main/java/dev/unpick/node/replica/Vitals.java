package dev.unpick.node.replica;

/**
 * What a node has noticed of overload.
 *
 * @param droppedLookUps messages that asked for rows, and had waited until nobody awaited them
 */
public record Vitals(long droppedLookUps) {}
