package dev.unpick.model.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a repair's outside effects leave, though an open decision could change them again.
 *
 * @param ids null for all of them. Those that are named wait for no other effect either
 * @param evenMessages whether no message waits for the effects that it may tell of
 */
public record ReleaseOrder(
    String reason, @Nullable List<String> ids, @Nullable Boolean evenMessages) {}
