package dev.unpick.model.view;

import dev.unpick.model.ActionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What tells one action from another.
 *
 * @param principal who asked; null for a call or an outside effect's result
 * @param labels those of its token, each as {@code KEY=VALUE}
 */
public record ActionLabel(
    ActionId id,
    String service,
    String handler,
    String key,
    long atMicros,
    @Nullable String principal,
    List<String> labels) {}
