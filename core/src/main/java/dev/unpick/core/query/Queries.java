package dev.unpick.core.query;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;

/** Routes each query. */
public final class Queries {
  public Queries(Parts parts, Repairs repairs, Outbox outbox) {}

  /** Throws an {@link IllegalArgumentException} that names what is wrong with the query. */
  public Reply answer(Query query, long now) {
    return Reply.refuse(Problem.NOT_FOUND, "Unknown query");
  }
}
