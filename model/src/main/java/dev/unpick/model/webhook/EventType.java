package dev.unpick.model.webhook;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a webhook can be told. */
public enum EventType {
  PLAN_READY,
  REPAIR_NEEDS_APPROVAL,
  REPAIR_DONE,
  DECISION_OPENED;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replaceFirst("_", ".");
  }
}
