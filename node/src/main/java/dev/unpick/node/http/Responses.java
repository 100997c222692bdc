package dev.unpick.node.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.handler.HttpException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes whole responses. */
public final class Responses {
  static final String JSON = "application/json";
  static final Reply.Refused MALFORMED_TARGET =
      Reply.refuse(Problem.BAD_REQUEST, "The path or the query is malformed");

  private static final Logger LOG = LoggerFactory.getLogger(Responses.class);

  private Responses() {}

  public static void json(HttpServerResponse response, int status, String body) {
    json(response, status, Buffer.buffer(Json.escapeSurrogates(body)));
  }

  static void json(HttpServerResponse response, int status, Buffer body) {
    response.setStatusCode(status).putHeader(HttpHeaders.CONTENT_TYPE, JSON);
    if (!Unsent.end(response, body)) {
      refuse(response, Unsent.NO_ROOM_FOR_ANSWER);
    }
  }

  static void refuse(HttpServerResponse response, Reply.Refused refusal) {
    if (response.headWritten()) {
      // Cut off, so that a part cannot be taken for the whole.
      response.reset();
      return;
    }
    if (refusal.problem().retryable()) {
      response.putHeader(HttpHeaders.RETRY_AFTER, "1");
    }
    if (refusal.problem() == Problem.UNAUTHENTICATED) {
      response.putHeader("WWW-Authenticate", "Bearer");
    }
    response
        .setStatusCode(refusal.problem().httpStatus())
        .putHeader(HttpHeaders.CONTENT_TYPE, ProblemDetails.MEDIA_TYPE)
        .end(Json.escapeSurrogates(Json.write(ProblemDetails.of(refusal))));
  }

  /** What a client is told of a failure. A fault of the node's own is logged and not described. */
  public static Reply.Refused explain(Throwable failure) {
    boolean wraps = failure instanceof CompletionException || failure instanceof ExecutionException;
    Throwable cause = failure.getCause();
    return switch (wraps && cause != null ? cause : failure) {
      case Refusal e -> e.refusal();
      case HttpException e when e.getStatusCode() == 400 -> MALFORMED_TARGET;
      case Json.PastLimit e -> Reply.refuse(Problem.TOO_LARGE, String.valueOf(e.getMessage()));
      case JsonProcessingException e -> Reply.refuse(Problem.BAD_REQUEST, e.getOriginalMessage());
      case IllegalArgumentException e ->
          Reply.refuse(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
      default -> {
        LOG.error("A request failed", failure);
        yield Reply.refuse(Problem.UNAVAILABLE, "The node failed to answer, and its log says why");
      }
    };
  }
}
