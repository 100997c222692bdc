package dev.unpick.model.topology;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * Services and jars that every node is to run, in place of those in its cluster file.
 *
 * @param serial tells it from every other, also of the same contents
 * @param release the fingerprint under which nodes keep its jars
 * @param file the cluster file that it came with
 */
@JsonIgnoreProperties("replacements") // Release 0.6.0 stored these.
public record Rollout(long serial, long release, String file) {}
