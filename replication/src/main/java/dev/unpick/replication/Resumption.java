package dev.unpick.replication;

import java.util.List;

/**
 * An operator's order that a halted group go on from one log. Every survivor gets the same one.
 *
 * @param from the lineage of that log
 * @param lineage the one that the group has from here on
 * @param term the highest of any survivor
 * @param last the end of that log
 * @param members the voters from here on
 * @param survivors the replicas that get this order, the best first
 * @param mayLackEntries whether some may have committed that are not in that log
 * @param partedMicros until when a history that is dropped was the same as that log's, or 0
 */
public record Resumption(
    long from,
    long lineage,
    long term,
    Position last,
    List<String> members,
    List<String> survivors,
    boolean mayLackEntries,
    long partedMicros) {}
