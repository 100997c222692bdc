package dev.unpick.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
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
import dev.unpick.node.transport.ReplySink;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and writes, alone and in batches. It stays on the I/O threads. */
public final class DataRoutes {
  /** A row is in its answer twice, in UTF-8 as fields and in base64 as a receipt. */
  private static final int BYTES_PER_CHAR_SENT = 8;

  private final String self;
  private final Groups groups;
  private final Credentials credentials;
  private final Admission admission;
  private final Metrics metrics;

  private record Line(int from, int to) {}

  /** A batch's commands for one group, and where each stood in the batch. */
  private final class Share implements ReplySink {
    private final List<Command> commands = new ArrayList<>();
    private final List<Integer> indexes = new ArrayList<>();
    private final List<Identity> senders = new ArrayList<>();
    private final BatchResponse results;

    Share(BatchResponse results) {
      this.results = results;
    }

    @Override
    public void accept(int index, Reply reply) {
      results.accept(indexes.get(index), admission.disclose(senders.get(index), reply));
    }

    @Override
    public void flush() {
      results.flush();
    }
  }

  DataRoutes(
      String self, Groups groups, Credentials credentials, Admission admission, Metrics metrics) {
    this.self = self;
    this.groups = groups;
    this.credentials = credentials;
    this.admission = admission;
    this.metrics = metrics;
  }

  void mount(Routes routes) {
    // Each line is authenticated by itself, so the route as a whole is not.
    routes.unguarded(Batches.PATH, this::batch);
    for (Op op : Op.values()) {
      Permission permission = op == Op.GET || op == Op.INVOKE ? Permission.READ : Permission.WRITE;
      routes.direct(
          HttpMethod.POST,
          "/v1/" + op,
          permission,
          (context, received) -> single(op, context, received));
    }
  }

  /** Runs one request as its own endpoint would, and blocks. Throws what that would refuse. */
  public String execute(Identity identity, Op op, String request) {
    long start = System.nanoTime();
    Admission.Routed routed = admit(identity, op, CharBuffer.wrap(request.toCharArray()), null);
    Reply reply = groups.execute(routed.group(), List.of(routed.command())).join().getFirst();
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
    noteForwarding(routed.group(), response);
    var _ =
        groups.execute(
            routed.group(),
            List.of(routed.command()),
            (_, reply) ->
                respond(home, response, admission.disclose(received.identity(), reply), start));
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
      Identity identity, Op op, CharBuffer body, @Nullable String headerKey) {
    try {
      Envelope request = Envelope.parse(body.array(), body.position(), body.limit());
      if (request.token != null || request.op != null) {
        throw new IllegalArgumentException("token and op belong only in a batch");
      }
      request.op = op;
      if (headerKey != null) {
        if (request.idempotencyKey != null && !request.idempotencyKey.equals(headerKey)) {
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
    try (JsonGenerator out = Results.open(bytes)) {
      out.writeStartObject();
      Results.write(out, reply, credentials.receipts());
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Buffer.buffer(bytes.toByteArray());
  }

  private void batch(RoutingContext context, CharBuffer body) {
    List<Line> lines = lines(body);
    HttpServerResponse response =
        context.response().putHeader(HttpHeaders.CONTENT_TYPE, Batches.MEDIA_TYPE);
    var results =
        new BatchResponse(
            context.vertx().getOrCreateContext(),
            response,
            lines.size(),
            credentials.receipts(),
            metrics,
            Unsent.ALLOWANCE);
    context.addEndHandler(_ -> results.flush());
    String sharedToken = Routes.token(context.request());
    Instant now = groups.clock().instant();
    Map<Integer, Share> shares = new TreeMap<>();
    for (int index = 0; index < lines.size(); index++) {
      try {
        Envelope request =
            Envelope.parse(body.array(), lines.get(index).from(), lines.get(index).to());
        String token = request.token != null ? request.token : sharedToken;
        if (token == null) {
          throw new RefusedException(
              Problem.UNAUTHENTICATED,
              "Send a token, in the line or as Authorization: Bearer TOKEN");
        }
        Identity sender = credentials.authenticate(token, now);
        Admission.Routed routed = admission.admit(sender, request);
        Share share = shares.computeIfAbsent(routed.group(), _ -> new Share(results));
        share.commands.add(routed.command());
        share.indexes.add(index);
        share.senders.add(sender);
      } catch (IOException | RuntimeException e) {
        results.accept(index, Responses.explain(e));
      }
    }
    shares.forEach(
        (group, share) -> {
          noteForwarding(group, response);
          var _ = groups.execute(group, share.commands, share).thenRun(results::flush);
        });
    results.flush();
  }

  /** The lines that are not blank. */
  private static List<Line> lines(CharBuffer body) {
    char[] text = body.array();
    var lines = new ArrayList<Line>();
    int end = body.limit();
    int at = body.position();
    while (at < end) {
      if (text[at] == '\n' || text[at] == '\r' || text[at] == ' ' || text[at] == '\t') {
        at++;
        continue;
      }
      int from = at;
      while (at < end && text[at] != '\n') {
        at++;
      }
      lines.add(new Line(from, at));
      Admission.checkLength("a batch, in requests,", lines.size(), Batches.MAX_REQUESTS);
    }
    if (lines.isEmpty()) {
      throw new IllegalArgumentException("A batch needs one request or more, each on its own line");
    }
    return lines;
  }

  private void noteForwarding(int group, HttpServerResponse response) {
    if (!self.equals(groups.leader(group))) {
      response.putHeader(Batches.FORWARDED, "true");
    }
  }
}
