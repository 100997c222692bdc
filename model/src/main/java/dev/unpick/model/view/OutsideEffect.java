package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.history.Status;
import org.jspecify.annotations.Nullable;

/**
 * An outside effect that a repair affects, or that needs a person.
 *
 * @param id as {@code ACTION:NAME}
 * @param repair 0 if no repair is involved
 * @param name the effect's name within its action
 * @param planned for a draft, the status that it is expected to reach
 * @param sent the payload that the receiver has, or was about to get; null if there is none
 * @param right the payload that it should have; null if it should have none
 * @param note what has happened to it, or why it waits
 */
public record OutsideEffect(
    String id,
    long repair,
    ActionId action,
    String name,
    String service,
    String kind,
    String reference,
    Status status,
    @Nullable Status planned,
    @Nullable JsonNode sent,
    @Nullable JsonNode right,
    String note)
    implements AuditLine {}
