package dev.unpick.core.decision;

import dev.unpick.model.attach.Objection;
import dev.unpick.model.history.Action;
import dev.unpick.model.view.DecisionGroup;
import java.util.List;

/**
 * What the decisions of one group have in common. Its text is the group's id, and needs no quoting
 * in a shell.
 *
 * @param handler for outside effects, their kind
 * @param postings whether its actions were made by {@code into} effects, or by their calls
 */
public record GroupKey(
    DecisionCause cause, String service, String handler, String subject, boolean postings) {
  private static final String POSTED = "+posted";
  private static final String EDIT = "+edit";

  public GroupKey(DecisionCause cause, String service, String handler, String subject) {
    this(cause, service, handler, subject, false);
  }

  /** The refusal of an order to undo a posting, or to change its input. */
  public static IllegalArgumentException notForPosting(Object id) {
    return new IllegalArgumentException(
        id
            + " comes of another action's posting, and is reversed when that one changes. Undo"
            + " or amend that action instead");
  }

  public static GroupKey parse(String id) {
    String[] parts = id.split(":", 4);
    for (DecisionCause cause : DecisionCause.values()) {
      if (parts.length >= 3 && cause.toString().equals(parts[0])) {
        String handler = parts[2].equals(EDIT) ? Action.EDIT : parts[2].replace(POSTED, "");
        return new GroupKey(
            cause, parts[1], handler, parts.length == 4 ? parts[3] : "", parts[2].endsWith(POSTED));
      }
    }
    throw new IllegalArgumentException(
        "\"%.100s\" is not the id of a group of decisions".formatted(id));
  }

  /** A posting that was undone here would also be reversed by its sender. */
  public List<DecisionGroup.Option> options() {
    return cause.options().stream()
        .filter(
            option -> !postings || !List.of("undo", "replace", "rerun").contains(option.choice()))
        // An edit works nothing out, so it would only write the same again.
        .filter(option -> !(handler.equals(Action.EDIT) && option.choice().equals("rerun")))
        // To keep it could mean two things.
        .filter(
            option ->
                !(subject.startsWith(Objection.PERHAPS_SET) && option.choice().equals("keep")))
        .toList();
  }

  /** Throws an {@link IllegalArgumentException} unless a choice is one of its options. */
  public void require(String choice, String member) {
    List<String> choices = options().stream().map(DecisionGroup.Option::choice).toList();
    if (!choices.contains(choice)) {
      throw postings && cause.options().stream().anyMatch(option -> option.choice().equals(choice))
          ? notForPosting(member)
          : new IllegalArgumentException("The choices for " + member + " are " + choices);
    }
  }

  public String question() {
    return cause.question(subject);
  }

  @Override
  public String toString() {
    String name = handler.equals(Action.EDIT) ? EDIT : handler + (postings ? POSTED : "");
    return cause + ":" + service + ":" + name + (subject.isEmpty() ? "" : ":" + subject);
  }
}
