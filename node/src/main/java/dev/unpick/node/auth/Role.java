package dev.unpick.node.auth;

import dev.unpick.model.Enums;
import java.util.Arrays;

/** What kind of principal a token names. */
public enum Role {
  AGENT,
  STAFF,
  OPERATOR,
  ON_CALL,
  AUDITOR;

  private final String text = Enums.word(this);

  public boolean may(Permission permission) {
    return switch (permission) {
      case SIGN_IN, READ -> true;
      case WRITE, DELEGATE, DECIDE_OWN -> this != AUDITOR && this != ON_CALL;
      case HISTORY -> this != AGENT;
      case INSPECT -> this != AGENT && this != STAFF;
      case BLOCK -> this == OPERATOR || this == ON_CALL;
      case OPERATE -> this == OPERATOR;
    };
  }

  public static Role parse(String name) {
    for (Role role : values()) {
      if (role.text.equals(name)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "There is no role %s. The roles are: %s".formatted(name, Arrays.toString(values())));
  }

  @Override
  public String toString() {
    return text;
  }
}
