package dev.unpick.model.view;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster stands after its last restore.
 *
 * @param backup null if no group that answered has been restored
 * @param paused the partitions that wait for an operator
 * @param serials by {@code SERVICE.SEQUENCE}, the highest number that those have issued
 * @param mismatch why the groups are not one cut, while any is paused; otherwise null
 * @param unavailable the groups that did not answer
 */
public record RestoreView(
    @Nullable String backup,
    long cutMicros,
    List<String> paused,
    Map<String, Long> serials,
    @Nullable String mismatch,
    List<String> unavailable) {}
