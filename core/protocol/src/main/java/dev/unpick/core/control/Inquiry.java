package dev.unpick.core.control;

import dev.unpick.model.api.Query;
import dev.unpick.model.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's question about what a plan leaves to be decided, and a partition's answer.
 *
 * @param round the number of rulings that the plan had when it was asked
 * @param answer null in the question
 */
public record Inquiry(
    long epoch, int round, Query.ListOpen question, Query.@Nullable Opens answer) {
  public static final Codec<Inquiry> CODEC = Codec.json(Inquiry.class);

  public Inquiry answered(Query.Opens found) {
    return new Inquiry(epoch, round, question, found);
  }
}
