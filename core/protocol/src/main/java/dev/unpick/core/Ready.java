package dev.unpick.core;

import dev.unpick.model.store.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the host must do next.
 *
 * @param batch to be proposed, if anything changed
 * @param outputs to be released, in order, once this batch and every earlier one is committed
 * @param needsBarrier the outputs include reads and there is no batch to vouch for them, so a
 *     quorum must also confirm this leader after the drain
 */
public record Ready(@Nullable Batch batch, List<Output> outputs, boolean needsBarrier) {}
