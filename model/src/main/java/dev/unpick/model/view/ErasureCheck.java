package dev.unpick.model.view;

import java.util.List;

/**
 * What an erasure would drop, if it were ordered now.
 *
 * @param unavailable the partitions that did not answer, and may drop more
 */
public record ErasureCheck(List<DroppedCorrection> dropped, List<String> unavailable) {}
