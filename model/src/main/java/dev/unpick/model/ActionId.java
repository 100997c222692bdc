package dev.unpick.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** An action's name in the API: the partition that holds it, and its position. */
public record ActionId(int partition, Position position) {
  @JsonValue
  @Override
  public String toString() {
    var text = new StringBuilder();
    if (position.isLive() && position.partition() == partition) {
      return text.append(position.issuer()).append('-').append(position.clock()).toString();
    }
    return text.append(partition).append('-').append(position).toString();
  }

  @JsonCreator
  public static ActionId parse(String text) {
    try {
      int dash = text.indexOf('-');
      int first = Integer.parseInt(text.substring(0, Math.max(dash, 0)));
      String rest = text.substring(dash + 1);
      if (rest.contains(".")) {
        return new ActionId(first, Position.parse(rest));
      }
      var position = new Position(Long.parseLong(rest), first, "");
      return new ActionId(position.partition(), position);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("\"" + text + "\" is not an action id", e);
    }
  }
}
