package dev.unpick.model.view;

import org.jspecify.annotations.Nullable;

/**
 * Whether a principal's requests are refused. The revocation of a single grant does not show.
 *
 * @param blocked the principal itself, or one that delegated to it; null if neither is blocked
 * @param repair the latest that revokes it, or 0
 */
public record Standing(@Nullable String blocked, long repair, long sinceMicros) {}
