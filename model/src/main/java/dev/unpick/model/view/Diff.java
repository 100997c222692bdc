package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an action did before a repair, beside what it does after. Only what differs is here.
 *
 * @param input the members of its input
 * @param cells what it left in each cell
 * @param calls its calls, named {@code service.handler}, with their keys as references
 * @param outside its outside effects, named by kind
 * @param cut true if more differs than is shown, which is never so in a listing of effects
 */
public record Diff(
    List<Member> input,
    List<Change> cells,
    List<Message> calls,
    List<Message> outside,
    @Nullable Boolean cut) {
  /** A member of an input, by its path. A value is null if the member is absent. */
  public record Member(String name, @Nullable JsonNode before, @Nullable JsonNode after) {}

  /** Something that an action sent. A side is null if it was not sent. */
  public record Message(
      String name, String reference, @Nullable JsonNode before, @Nullable JsonNode after) {}
}
