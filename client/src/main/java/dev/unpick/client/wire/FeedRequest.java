package dev.unpick.client.wire;

import org.jspecify.annotations.Nullable;

/** The cursor has a place for each partition, which can be too much for a URL. */
public record FeedRequest(String service, @Nullable String cursor) {}
