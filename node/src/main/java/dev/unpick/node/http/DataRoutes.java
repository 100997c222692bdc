package dev.unpick.node.http;

import static dev.unpick.model.api.IdempotencyKeys.unquoted;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.Op;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.replica.Groups;
import dev.unpick.storage.history.Part;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads and writes, alone and in batches. It stays on the I/O threads. */
public final class DataRoutes {
  /** A row is in its answer twice, in UTF-8 as fields and in base64 as a receipt. */
  private static final int BYTES_PER_CHAR_SENT = 8;

  private final Submission.Door door;
  private final Groups groups;
  private final Credentials credentials;
  private final Admission admission;
  private final Metrics metrics;
  private final Allowance pausedStreams = Allowance.ofHeap();

  DataRoutes(
      String self, Groups groups, Credentials credentials, Admission admission, Metrics metrics) {
    door =
        new Submission.Door(
            self, groups, credentials, admission, new ReceiptChecks(admission.catalog(), groups));
    this.groups = groups;
    this.credentials = credentials;
    this.admission = admission;
    this.metrics = metrics;
  }

  void mount(Routes routes) {
    // Each line is authenticated by itself, so the route as a whole is not.
    routes.unguarded(Batches.PATH, this::batch);
    routes.streamed(
        Batches.STREAM_PATH,
        (context, allowance) ->
            new RequestStream(door, context, resultsFor(context), allowance, pausedStreams)
                .start());
    for (Op op : Op.values()) {
      Permission permission =
          op == Op.GET || op == Op.INVOKE || op == Op.CITE ? Permission.READ : Permission.WRITE;
      routes.direct(
          HttpMethod.POST,
          "/v1/" + op,
          permission,
          (context, received) -> single(op, context, received));
    }
  }

  /**
   * Runs one request as its own endpoint would, and throws what that would refuse. The sender takes
   * its command to a group.
   */
  public String execute(
      Identity identity, Op op, String request, BiFunction<Integer, Command, Reply> sender) {
    long start = System.nanoTime();
    Admission.Routed routed = admit(identity, op, request, null);
    Reply reply = sender.apply(routed.group(), routed.command());
    metrics.answered(reply, System.nanoTime() - start);
    if (admission.disclose(identity, reply) instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return json(reply).toString();
  }

  private void single(Op op, RoutingContext context, Routes.Received received) {
    long start = System.nanoTime();
    Admission.Routed routed =
        admit(
            received.identity(),
            op,
            received.body(),
            context.request().getHeader(Exchange.IDEMPOTENCY_KEY));
    HttpServerResponse response = context.response();
    Context home = context.vertx().getOrCreateContext();
    if (!door.leads(routed.group())) {
      response.putHeader(Batches.FORWARDED, "true");
    }
    var _ =
        groups.execute(
            routed.group(),
            List.of(routed.command()),
            (_, reply) ->
                door.checks()
                    .complete(
                        routed.command(),
                        reply,
                        credentials.receipts(),
                        whole ->
                            respond(
                                home,
                                response,
                                admission.disclose(received.identity(), whole),
                                start)));
  }

  /** A large reply counts while it waits for the I/O thread and is encoded, too. */
  private void respond(Context home, HttpServerResponse response, Reply reply, long start) {
    long chars = Unsent.charsOf(reply);
    Allowance.Holding holding =
        chars > Allowance.SMALL_BYTES ? Unsent.ALLOWANCE.new Holding(() -> {}) : null;
    Reply kept =
        holding == null || holding.take(BYTES_PER_CHAR_SENT * chars)
            ? reply
            : Unsent.refusalFor(reply);
    home.runOnContext(
        _ -> {
          metrics.answered(kept, System.nanoTime() - start);
          Buffer body;
          try {
            body = kept instanceof Reply.Refused ? Buffer.buffer() : json(kept);
          } finally {
            if (holding != null) {
              holding.close();
            }
          }
          if (kept instanceof Reply.Refused refusal) {
            Responses.refuse(response, refusal);
          } else {
            Responses.json(response, 200, body);
          }
        });
  }

  private Admission.Routed admit(
      Identity identity, Op op, String body, @Nullable String headerKey) {
    try {
      Envelope request = Envelope.parse(body);
      if (request.token != null || request.op != null) {
        throw new IllegalArgumentException("token and op belong only in a batch");
      }
      request.op = op;
      if (headerKey != null) {
        if (request.idempotencyKey != null
            && !unquoted(request.idempotencyKey).equals(unquoted(headerKey))) {
          throw new IllegalArgumentException(
              "idempotencyKey differs from the Idempotency-Key header");
        }
        request.idempotencyKey = headerKey;
      }
      return admission.admit(identity, request);
    } catch (IOException | RuntimeException e) {
      Reply.Refused refusal = Responses.explain(e);
      metrics.answered(refusal, 0);
      throw new RefusedException(refusal);
    }
  }

  private Buffer json(Reply reply) {
    var bytes = new ByteArrayOutputStream();
    try {
      Results.write(bytes, new StringBuilder("{"), reply, credentials.receipts());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Buffer.buffer(bytes.toByteArray());
  }

  private void batch(RoutingContext context, Bodies.Body body) {
    List<Line> lines = lines(body.bytes());
    BatchResponse results = resultsFor(context);
    if (!body.holding().take((long) Bodies.LINE_BYTES * lines.size())) {
      throw new RefusedException(Bodies.NO_ROOM);
    }
    results.whileUnread(body.holding());
    context.addEndHandler(_ -> results.flush());
    var submission = new Submission(door, context.request(), results.new Part());
    for (Line line : lines) {
      if (line.text == null) {
        submission.refuse(Bodies.LINE_NOT_UTF_8);
      } else {
        submission.add(line.text, 0);
      }
    }
    results.expectNoMore();
    submission.send();
  }

  private BatchResponse resultsFor(RoutingContext context) {
    if (context.request().getHeader(Exchange.IDEMPOTENCY_KEY) != null) {
      throw new RefusedException(
          Problem.BAD_REQUEST,
          "A batch or a stream takes no Idempotency-Key header. Give each line its idempotencyKey");
    }
    return new BatchResponse(
        context.vertx().getOrCreateContext(),
        context.response().putHeader(HttpHeaders.CONTENT_TYPE, Batches.MEDIA_TYPE),
        credentials.receipts(),
        metrics,
        Unsent.ALLOWANCE);
  }

  /** Its text is null if it is not UTF-8. */
  private record Line(@Nullable String text) {}

  /** The lines that are not blank. */
  private static List<Line> lines(byte[] body) {
    var lines = new ArrayList<Line>();
    for (int from = 0, to = 0; from < body.length; from = ++to) {
      while (to < body.length && body[to] != '\n') {
        to++;
      }
      try {
        String text = Bodies.text(body, from, to);
        if (!Envelope.isBlank(text)) {
          lines.add(new Line(text));
        }
      } catch (CharacterCodingException _) {
        lines.add(new Line(null));
      }
      Admission.checkLength("a batch, in requests,", lines.size(), Batches.MAX_REQUESTS);
    }
    if (lines.isEmpty()) {
      throw new IllegalArgumentException("A batch needs one request or more, each on its own line");
    }
    return lines;
  }
}
