package dev.unpick.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** An action's name in the API: the partition that holds it, and its position. */
public record ActionId(int partition, Position position) {
  @JsonValue
  @Override
  public String toString() {
    var text = new StringBuilder().append(partition).append('-');
    boolean plain = position.isLive() && position.partition() == partition;
    return (plain ? text.append(position.clock()) : text.append(position)).toString();
  }

  @JsonCreator
  public static ActionId parse(String text) {
    try {
      int dash = text.indexOf('-');
      int partition = Integer.parseInt(text.substring(0, Math.max(dash, 0)));
      String rest = text.substring(dash + 1);
      return new ActionId(
          partition,
          rest.contains(".")
              ? Position.parse(rest)
              : Position.live(Long.parseLong(rest), partition));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("\"" + text + "\" is not an action id", e);
    }
  }
}
