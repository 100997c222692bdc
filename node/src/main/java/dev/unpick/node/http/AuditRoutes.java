package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Labels;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.replica.Groups;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits and records what operators do outside any repair, and lists that record. */
final class AuditRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(AuditRoutes.class);
  private static final int MAX_LISTED = 1000;

  private static final Duration FRESH_TOKEN = Duration.ofMinutes(5);

  private final Catalog catalog;
  private final Groups groups;
  private final Credentials credentials;
  private final UnrecordedOrders unrecorded;

  AuditRoutes(Catalog catalog, Groups groups, Credentials credentials, Path data) {
    this.catalog = catalog;
    this.groups = groups;
    this.credentials = credentials;
    unrecorded = new UnrecordedOrders(data, this::record);
  }

  void mount(Routes routes) {
    routes.get("/v1/audit", Permission.INSPECT, this::list);
    routes.post("/v1/audit/tokens", Permission.OPERATE, this::noteToken);
  }

  /**
   * Throws unless the sender may give an order that has to work while the coordinator is halted.
   * The order is recorded before this returns or, if it cannot be, once the coordinator is back.
   */
  void admit(Exchange exchange, String reason, String action, String detail) {
    Control.Author given = exchange.author(reason);
    String key =
        given.idempotencyKey().isEmpty() ? UUID.randomUUID().toString() : given.idempotencyKey();
    var note =
        new AuditCommand.Note(new Control.Author(given.principal(), reason, key), action, detail);
    boolean coordinatorAnswers = requireUnrevoked(exchange);
    LOG.warn("{} orders: {} {}: {}", given.principal(), action, detail, reason);
    if (!(coordinatorAnswers && record(note))) {
      unrecorded.add(note, groups.clock().instant());
    }
  }

  /** The name under which an account first signed on, which is this one if it never has. */
  String nameOf(AuditCommand.NameAccount naming) {
    Reply reply = groups.execute(Catalog.COORDINATOR, List.of(naming)).join().getFirst();
    return entriesOrThrow(reply).getFirst().principal();
  }

  /** It does not wait for the coordinator, which this person may have come to bring back. */
  void noteSignOn(Identity person, String reason) {
    if (person.may(Permission.INSPECT)) {
      var author = new Control.Author(person.principal(), reason, UUID.randomUUID().toString());
      String detail =
          "%s as %s, until %s".formatted(person.principal(), person.role(), person.expires());
      unrecorded.add(new AuditCommand.Note(author, "sign-on", detail), groups.clock().instant());
    }
  }

  void close() {
    unrecorded.close();
  }

  /** Returns whether the coordinator answered. Every replica knows who is revoked, too. */
  boolean requireUnrevoked(Exchange exchange) {
    var question = new Command.Vouch(exchange.identity().caller());
    if (vouches(ask(Catalog.COORDINATOR, new AuditCommand.Admit(question.caller())).join())) {
      return true;
    }
    CompletableFuture<Boolean> revoked = groups.isKnownAsRevoked(question.caller());
    List<CompletableFuture<Reply>> answers =
        IntStream.rangeClosed(1, catalog.partitionCount())
            .mapToObj(partition -> ask(partition, question))
            .toList();
    if (revoked.join()) {
      throw new RefusedException(Problem.REVOKED, question.caller().principal() + " is revoked");
    }
    if (answers.stream().filter(answer -> vouches(answer.join())).toList().isEmpty()) {
      requireFreshToken(exchange);
    }
    return false;
  }

  private static boolean vouches(Reply reply) {
    if (reply instanceof Reply.Refused refusal && refusal.problem() == Problem.REVOKED) {
      throw new RefusedException(refusal);
    }
    return reply instanceof Reply.Accepted;
  }

  /**
   * The replicas that are left may have missed a revocation, but whoever has just made a token
   * holds the keys.
   */
  private void requireFreshToken(Exchange exchange) {
    Instant made =
        credentials.tokens().madeAt(Objects.requireNonNull(Routes.token(exchange.request())));
    if (made.plus(FRESH_TOKEN).isBefore(groups.clock().instant())) {
      throw new RefusedException(
          Problem.FORBIDDEN,
          "No group has a leader to say whether %s is revoked. Use a token that was made in the last %d minutes"
              .formatted(exchange.identity().principal(), FRESH_TOKEN.toMinutes()));
    }
  }

  private boolean record(AuditCommand.Note note) {
    return ask(Catalog.COORDINATOR, note).join() instanceof Reply.Audit;
  }

  /** The token shows that it exists. Only its claims are kept. */
  private AuditEntry noteToken(Exchange exchange) {
    Orders.NoteToken order = exchange.body(Orders.NoteToken.class);
    Control.Author author = exchange.author(order.reason());
    List<AuditCommand.Note> notes =
        Orders.oneOrMore("token", order.token(), order.tokens()).stream()
            .map(token -> new AuditCommand.Note(author, "token", claimsOf(token)))
            .toList();
    var question = new Command.Vouch(exchange.identity().caller());
    if (ask(Catalog.COORDINATOR, question).join() instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return groups.execute(Catalog.COORDINATOR, notes).join().stream()
        .map(reply -> entriesOrThrow(reply).getFirst())
        .toList()
        .getLast();
  }

  private String claimsOf(String token) {
    Identity made;
    try {
      made = credentials.authenticate(token, groups.clock().instant());
    } catch (RefusedException e) {
      throw new IllegalArgumentException("token: " + e.getMessage(), e);
    }
    return "%s as %s, with %s, until %s"
        .formatted(
            Labels.after(made.principal(), made.labels()),
            made.role(),
            made.scope(),
            made.expires());
  }

  private Orders.Audit list(Exchange exchange) {
    long limit = exchange.queryNumber("limit", 50);
    if (limit < 1 || limit > MAX_LISTED) {
      throw new IllegalArgumentException("limit must be from 1 to " + MAX_LISTED);
    }
    var listing =
        new AuditCommand.ListEntries(exchange.queryNumber("before", Long.MAX_VALUE), (int) limit);
    return new Orders.Audit(
        entriesOrThrow(
            Vouched.ask(groups, Catalog.COORDINATOR, exchange.identity(), listing).join()));
  }

  private CompletableFuture<Reply> ask(int group, Command command) {
    return groups.execute(group, List.of(command)).thenApply(List::getFirst);
  }

  static List<AuditEntry> entriesOrThrow(Reply reply) {
    if (reply instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return ((Reply.Audit) reply).entries();
  }
}
