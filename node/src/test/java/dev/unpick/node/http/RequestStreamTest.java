package dev.unpick.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.replica.Groups;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Streams of lines that are not JSON, from senders that have no token and do not read. */
@SuppressWarnings({"NullAway", "unchecked"}) // Vert.x by hand.
class RequestStreamTest {
  private static final int ROOM_FOR = 4;

  private final Allowance bodies = new Allowance(32 << 20, () -> 0);
  private final Allowance unsent = new Allowance(32 << 20, () -> 0);
  private final Allowance paused = new Allowance(ROOM_FOR << 20, () -> 0);
  private final Queue<Handler<?>> turns = new ArrayDeque<>();
  private final Context home =
      fake(Context.class, (_, _, given) -> turns.add((Handler<?>) given[0]));
  private final List<BatchResponse> open = new ArrayList<>();

  @Test
  void fewAreKeptAndEachHoldsFewResults(@TempDir Path secrets) {
    KeyRing.createIfMissing(secrets);
    var credentials = new Credentials("test", secrets);
    for (int stream = 0; stream < 3 * ROOM_FOR; stream++) {
      connect(credentials).handle(Buffer.buffer("x\n".repeat(20_000)));
      while (!turns.isEmpty()) {
        turns.remove().handle(null);
      }
    }

    assertThat(open).hasSize(ROOM_FOR).allMatch(results -> results.unwritten() <= 1024);
  }

  private Handler<Buffer> connect(Credentials credentials) {
    int number = open.size();
    var readers = new ArrayList<Handler<Buffer>>();
    HttpServerRequest request =
        fake(
            HttpServerRequest.class,
            (self, method, given) ->
                switch (method.getName()) {
                  case "getHeader" -> null;
                  case "isEnded" -> false;
                  case "handler" -> readers.add((Handler<Buffer>) given[0]) ? self : null;
                  default -> self;
                });
    HttpServerResponse response =
        fake(
            HttpServerResponse.class,
            (self, method, _) ->
                switch (method.getName()) {
                  case "closed", "ended" -> false;
                  case "writeQueueFull" -> true;
                  case "write" -> null;
                  case "reset" -> {
                    open.remove(number);
                    yield null;
                  }
                  default -> self;
                });
    RoutingContext context =
        fake(
            RoutingContext.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "vertx" -> fake(Vertx.class, (_, _, _) -> home);
                  case "request" -> request;
                  default -> 0;
                });
    var results = new BatchResponse(home, response, credentials.receipts(), new Metrics(), unsent);
    open.add(results);
    Groups groups = fake(Groups.class, (_, _, _) -> InstantSource.system());
    var door = new Submission.Door("n1", groups, credentials, null, null);
    new RequestStream(door, context, results, bodies, paused).start();
    return readers.getFirst();
  }

  private static <T> T fake(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }
}
