package dev.unpick.node.http;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;

/** Rows and answers that have left a partition, and that their client has yet to read. */
final class Unsent {
  /** One for the process, as the heap is. */
  static final Allowance ALLOWANCE = Allowance.ofHeap();

  private static final Reply.Refused NO_ROOM =
      Reply.refuse(Problem.OVERLOADED, "This node holds too many rows that are not yet sent");

  /** Not {@code overloaded}, which would say that nothing was done. */
  static final Reply.Refused NO_ROOM_FOR_ANSWER =
      Reply.refuse(
          Problem.UNAVAILABLE,
          "The request was carried out, but this node holds too many answers that are not yet sent."
              + " Repeat it, under its idempotency key if it has one, for the answer");

  /** Up to here an answer takes no more room than a refusal would, so it is always kept. */
  private static final int SMALL_ANSWER_CHARS = 256;

  private Unsent() {}

  static long charsOf(Reply reply) {
    return switch (reply) {
      case Reply.Read read -> read.chars();
      case Reply.Done done when done.answer().length() > SMALL_ANSWER_CHARS ->
          done.answer().length();
      default -> 0;
    };
  }

  /** What to send in place of a reply for which there is no room. */
  static Reply.Refused refusalFor(Reply reply) {
    return reply instanceof Reply.Done ? NO_ROOM_FOR_ANSWER : NO_ROOM;
  }

  /** Ends a response with a body that counts until it is written. False if there is no room. */
  static boolean end(HttpServerResponse response, Buffer body) {
    if (body.length() <= Allowance.SMALL_BYTES) {
      response.end(body); // The socket's buffer takes it at once.
      return true;
    }
    Allowance.Holding holding = ALLOWANCE.new Holding(response::reset);
    if (!holding.take(body.length())) {
      return false;
    }
    holding.awaitsClient(true);
    try {
      response.end(body).onComplete(_ -> holding.close());
    } catch (RuntimeException e) {
      holding.close();
      throw e;
    }
    return true;
  }
}
