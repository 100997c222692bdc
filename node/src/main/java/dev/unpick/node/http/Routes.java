package dev.unpick.node.http;

import static java.util.Objects.requireNonNullElseGet;

import dev.unpick.client.RefusedException;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.auth.Tokens;
import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Mounts endpoints behind authentication, a permission, limits and one form of error. */
public final class Routes {
  private static final Logger LOG = LoggerFactory.getLogger(Routes.class);
  private static final int MAX_RUNNING = 1024;
  private static final int MAX_BUILDING_LARGE = 3;
  private static final int MAX_ANONYMOUS = 32;
  private static final int LARGE_PATIENCE_SECONDS = 10;
  private static final String BEARER = "Bearer ";
  private static final Pattern TRACEPARENT =
      Pattern.compile("00-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}");

  private final Router router;
  private final Credentials credentials;
  private final Rates rates;
  private final InstantSource clock;
  private final Bodies bodies = new Bodies();
  private final Semaphore running = new Semaphore(MAX_RUNNING);
  private final Semaphore buildingLarge = new Semaphore(MAX_BUILDING_LARGE, true);
  private final Semaphore anonymous = new Semaphore(MAX_ANONYMOUS);
  private final List<Mounted> mounted = new ArrayList<>();

  /** Runs on a virtual thread of its own, so it may block. */
  @FunctionalInterface
  public interface Endpoint {
    /** Returns what to send as JSON, or null if it has sent its own response. */
    @Nullable Object answer(Exchange exchange) throws Exception;
  }

  public record Mounted(HttpMethod method, String path, Permission permission) {}

  Routes(Vertx vertx, Credentials credentials, Rates rates, InstantSource clock) {
    this.clock = clock;
    this.credentials = credentials;
    this.rates = rates;
    router = Router.router(vertx);
    router.head().handler(context -> context.reroute(HttpMethod.GET, context.request().uri()));
    router.errorHandler(
        400, context -> Responses.refuse(context.response(), Responses.MALFORMED_TARGET));
    router.errorHandler(404, Routes::refuseAsUnknown);
    router.errorHandler(405, Routes::refuseAsUnknown);
    router.errorHandler(
        500,
        context ->
            Responses.refuse(
                context.response(),
                Responses.explain(
                    requireNonNullElseGet(context.failure(), IllegalStateException::new))));
  }

  /** For what needs no token, which must hold none of the cluster's data. */
  public Router router() {
    return router;
  }

  public List<Mounted> mounted() {
    return List.copyOf(mounted);
  }

  public void get(String path, Permission permission, Endpoint endpoint) {
    blocking(HttpMethod.GET, path, permission, endpoint);
  }

  /**
   * For pages of rows or records, one of which can be megabytes. Only a few are built at once, and
   * the others wait their turn.
   */
  public Endpoint large(Endpoint endpoint) {
    return exchange -> {
      if (!buildingLarge.tryAcquire(LARGE_PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        throw new RefusedException(Problem.OVERLOADED, "This node is exporting too much");
      }
      try {
        send(exchange, endpoint.answer(exchange));
        return null;
      } finally {
        buildingLarge.release();
      }
    };
  }

  public void post(String path, Permission permission, Endpoint endpoint) {
    blocking(HttpMethod.POST, path, permission, endpoint);
  }

  private void blocking(HttpMethod method, String path, Permission permission, Endpoint endpoint) {
    boolean logged = method.equals(HttpMethod.POST) && permission != Permission.HISTORY;
    direct(
        method,
        path,
        permission,
        (context, received) -> {
          rates.admit(received.identity().principal());
          if (!running.tryAcquire()) {
            throw new RefusedException(
                Problem.OVERLOADED, "This node is answering too many requests");
          }
          var exchange = new Exchange(context, received.identity(), received.body());
          Thread.startVirtualThread(() -> run(endpoint, exchange, logged));
        });
  }

  /** Mounts a function of the body that needs no token, and may block. */
  void anonymous(HttpMethod method, String path, Function<String, Object> answer) {
    BiConsumer<RoutingContext, Bodies.Body> handler =
        (context, body) -> {
          String text = body.text();
          Admission.checkLength("the body", text.length(), Tokens.MAX_CHARS);
          if (!anonymous.tryAcquire()) {
            throw new RefusedException(Problem.OVERLOADED, "Too many are signing on at this node");
          }
          Thread.startVirtualThread(() -> runAnonymous(context, () -> answer.apply(text)));
        };
    router.route(method, path).handler(context -> withBody(method, path, context, handler));
  }

  private void runAnonymous(RoutingContext context, Supplier<Object> answer) {
    try {
      Responses.json(context.response(), 200, Json.write(answer.get()));
    } catch (RuntimeException e) {
      Responses.refuse(context.response(), Responses.explain(e));
    } finally {
      anonymous.release();
    }
  }

  record Received(Identity identity, String body) {}

  /** Mounts a handler that stays on the I/O thread. The body is read only for those permitted. */
  void direct(
      HttpMethod method,
      String path,
      Permission permission,
      BiConsumer<RoutingContext, Received> handler) {
    mounted.add(new Mounted(method, path, permission));
    router
        .route(method, path)
        .handler(
            context -> {
              try {
                Identity identity =
                    credentials.authenticate(tokenOrThrow(context.request()), clock.instant());
                Strangers.showedToken(context.request());
                identity.require(permission);
                withBody(
                    method,
                    path,
                    context,
                    (_, body) -> handler.accept(context, new Received(identity, body.text())));
              } catch (RefusedException e) {
                Responses.refuse(context.response(), e.refusal());
              }
            });
  }

  /** Mounts a POST whose handler stays on the I/O thread, and does its own authentication. */
  void unguarded(String path, BiConsumer<RoutingContext, Bodies.Body> handler) {
    router.post(path).handler(context -> withBody(HttpMethod.POST, path, context, handler));
  }

  /** As {@link #unguarded}, for a handler that reads the body itself, within an allowance. */
  void streamed(String path, BiConsumer<RoutingContext, Allowance> handler) {
    router
        .post(path)
        .handler(
            context -> {
              context.response().putHeader(HttpHeaders.CACHE_CONTROL, "no-store");
              try {
                QueryNames.check(HttpMethod.POST, path, context);
                handler.accept(context, bodies.allowance);
              } catch (RefusedException e) {
                Responses.refuse(context.response(), e.refusal());
              }
            });
  }

  private void withBody(
      HttpMethod method,
      String path,
      RoutingContext context,
      BiConsumer<RoutingContext, Bodies.Body> handler) {
    context.response().putHeader(HttpHeaders.CACHE_CONTROL, "no-store");
    bodies
        .read(context)
        .map(
            body -> {
              QueryNames.check(method, path, context);
              handler.accept(context, body);
              return body;
            })
        .onFailure(failure -> Responses.refuse(context.response(), Responses.explain(failure)));
  }

  private void run(Endpoint endpoint, Exchange exchange, boolean logged) {
    HttpServerRequest request = exchange.request();
    MDC.put("principal", exchange.identity().principal());
    Matcher trace = TRACEPARENT.matcher(String.valueOf(request.getHeader("traceparent")));
    if (trace.matches()) {
      MDC.put("trace_id", trace.group(1));
    }
    try {
      send(exchange, endpoint.answer(exchange));
    } catch (Exception e) {
      Responses.refuse(exchange.response(), Responses.explain(e));
    } finally {
      running.release();
      if (logged) {
        LOG.info("POST {} {}", request.path(), exchange.response().getStatusCode());
      }
    }
  }

  /**
   * Lets an endpoint wait for a group without counting as running, so that one group's outage does
   * not crowd out the rest. The transport bounds what waits for each group.
   */
  public <T> T awaitGroup(Supplier<T> answer) {
    running.release();
    try {
      return answer.get();
    } finally {
      running.acquireUninterruptibly();
    }
  }

  private static void send(Exchange exchange, @Nullable Object answer) {
    if (answer != null) {
      Responses.json(exchange.response(), 200, Json.write(answer));
    }
  }

  static @Nullable String token(HttpServerRequest request) {
    String header = request.getHeader(HttpHeaders.AUTHORIZATION);
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : null;
  }

  private static String tokenOrThrow(HttpServerRequest request) {
    String token = token(request);
    if (token == null) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED, "Send a token, as Authorization: Bearer TOKEN");
    }
    return token;
  }

  /** For a request line or headers that could not be parsed. Vert.x then closes the connection. */
  static void refuseAsUnreadable(HttpServerRequest request) {
    Throwable cause = request.decoderResult().cause();
    Responses.refuse(
        request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE),
        cause instanceof TooLongFrameException
            ? Reply.refuse(Problem.TOO_LARGE, String.valueOf(cause.getMessage()))
            : Reply.refuse(Problem.BAD_REQUEST, "The request line or a header is malformed"));
  }

  private static void refuseAsUnknown(RoutingContext context) {
    HttpServerRequest request = context.request();
    Responses.refuse(
        context.response(),
        Reply.refuse(
            Problem.NOT_FOUND,
            "There is no endpoint %s %.200s".formatted(request.method(), request.path())));
  }
}
