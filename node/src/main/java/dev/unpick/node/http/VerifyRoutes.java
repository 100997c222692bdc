package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.backup.CutSource;
import dev.unpick.node.replica.Groups;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code unpick verify} needs of a cluster: a cut, and a place for its results. */
record VerifyRoutes(CutSource source, Path secrets, Groups groups, AuditRoutes audit) {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int STALLED_SECONDS = 60;
  private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

  void mount(Routes routes) {
    routes.post("/v1/cut/snapshots", Permission.OPERATE, this::snapshots);
    routes.post("/v1/cut/log", Permission.OPERATE, routes.large(this::log));
    routes.get(
        "/v1/repairs/:id/verifications",
        Permission.INSPECT,
        exchange ->
            new Orders.Audit(
                ask(exchange, new AuditCommand.ListVerifications(exchange.pathNumber("id")))));
    routes.post("/v1/repairs/:id/verifications", Permission.OPERATE, this::note);
  }

  /** The stores and the jars hold more than any token may read. */
  private @Nullable Object snapshots(Exchange exchange) throws IOException {
    CutSource.SnapshotsOrder order = exchange.body(CutSource.SnapshotsOrder.class);
    PeerProof.require(secrets, PeerProof.COPYING, order.proof());
    audit.admit(exchange, order.reason(), "cut", "a copy of all stores");
    HttpServerResponse response = exchange.response();
    response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, "application/octet-stream");
    source.send(new BufferedOutputStream(new Body(response), PIECE_BYTES));
    response.end();
    return null;
  }

  private CutSource.LogPage log(Exchange exchange) {
    CutSource.LogOrder order = exchange.body(CutSource.LogOrder.class);
    PeerProof.require(secrets, PeerProof.COPYING, order.proof());
    return source.log(order.after(), order.through());
  }

  private AuditEntry note(Exchange exchange) {
    Orders.NoteVerification order = exchange.body(Orders.NoteVerification.class);
    if (!List.of("verified", "incomplete", "wrong").contains(order.result())
        || !Stream.of(order.report(), order.signer()).allMatch(SHA_256.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "result must be verified, incomplete or wrong, and report and signer each a SHA-256 in"
              + " hex");
    }
    long repair = exchange.pathNumber("id");
    Control.Author author = exchange.author(order.reason());
    if (Vouched.ask(
                groups, Catalog.COORDINATOR, exchange.identity(), new Control.Show(repair, false))
            .join()
        instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    String detail =
        "repair %d is %s, by the report %s, signed with the key %s"
            .formatted(repair, order.result(), order.report(), order.signer());
    return ask(exchange, new AuditCommand.NoteVerification(author, repair, detail)).getFirst();
  }

  private List<AuditEntry> ask(Exchange exchange, AuditCommand command) {
    return AuditRoutes.entriesOrThrow(
        Vouched.ask(groups, Catalog.COORDINATOR, exchange.identity(), command).join());
  }

  /** Each write waits until the socket has taken it. */
  private static final class Body extends OutputStream {
    private final HttpServerResponse response;

    Body(HttpServerResponse response) {
      this.response = response;
    }

    @Override
    public void write(int unit) {
      write(new byte[] {(byte) unit}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      response
          .write(Buffer.buffer(length).appendBytes(bytes, offset, length))
          .timeout(STALLED_SECONDS, TimeUnit.SECONDS)
          .recover(
              _ ->
                  Future.failedFuture(
                      new RefusedException(Problem.UNAVAILABLE, "The client has stopped reading")))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }
}
