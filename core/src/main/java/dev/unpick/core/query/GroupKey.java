package dev.unpick.core.query;

import dev.unpick.model.history.Action;

/**
 * What the decisions of one group have in common. Its text is the group's id, and needs no quoting
 * in a shell.
 *
 * @param handler for outside effects, their kind
 */
public record GroupKey(DecisionCause cause, String service, String handler, String subject) {
  private static final String EDIT = "+edit";

  public static GroupKey parse(String id) {
    String[] parts = id.split(":", 4);
    for (DecisionCause cause : DecisionCause.values()) {
      if (parts.length >= 3 && cause.toString().equals(parts[0])) {
        String handler = parts[2].equals(EDIT) ? Action.EDIT : parts[2];
        return new GroupKey(cause, parts[1], handler, parts.length == 4 ? parts[3] : "");
      }
    }
    throw new IllegalArgumentException(
        "\"%.100s\" is not the id of a group of decisions".formatted(id));
  }

  public String question() {
    return cause.question(subject);
  }

  @Override
  public String toString() {
    String name = handler.equals(Action.EDIT) ? EDIT : handler;
    return cause + ":" + service + ":" + name + (subject.isEmpty() ? "" : ":" + subject);
  }
}
