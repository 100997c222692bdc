package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.ActionId;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;

/** An outside effect's name in the API: the action that requested it, and its name there. */
public record EffectId(ActionId action, String name) {
  @JsonValue
  @Override
  public String toString() {
    return action + ":" + name;
  }

  @JsonCreator
  public static EffectId parse(String text) {
    int colon = text.indexOf(':');
    if (colon < 0) {
      throw new IllegalArgumentException("\"" + text + "\" is not an effect id (ACTION:NAME)");
    }
    return new EffectId(ActionId.parse(text.substring(0, colon)), text.substring(colon + 1));
  }

  /** A short form of letters, digits and dashes, which every key of this effect contains. */
  public String token() {
    Position position = action.position();
    return action.partition()
        + "-"
        + Long.toHexString(position.clock())
        + "-"
        + Long.toHexString(Hashes.of(position.hash(), name));
  }

  /** The key of this effect's nth operation, from 0. It is safe in a URL and in a mail header. */
  public String key(String cluster, int operation) {
    return Long.toHexString(Hashes.of(0, cluster)) + "." + token() + "." + operation;
  }

  /** The {@link #token} in a {@link #key}. */
  public static String tokenOf(String key) {
    return key.substring(key.indexOf('.') + 1, key.lastIndexOf('.'));
  }
}
