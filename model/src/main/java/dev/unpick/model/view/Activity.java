package dev.unpick.model.view;

import java.util.List;
import java.util.Map;

/**
 * A principal's requests over time.
 *
 * @param sinceMicros the start of the first bucket. An open range is narrowed to the activity
 * @param counts by service, one count for each bucket
 * @param complete false if there were too many requests to count, so later buckets fall short
 */
public record Activity(
    String principal,
    long sinceMicros,
    long bucketMicros,
    Map<String, List<Long>> counts,
    boolean complete) {}
