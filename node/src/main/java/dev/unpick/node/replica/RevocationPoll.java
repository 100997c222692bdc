package dev.unpick.node.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks every replica, led or not, whether it knows a caller as revoked. */
final class RevocationPoll implements Links.Service {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationPoll.class);

  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(3);

  /** A node that was killed reads its logs from their last snapshots. */
  private static final Duration NODE_TIMEOUT = Duration.ofMinutes(2);

  /** What a copy of the revocations says. */
  record Word(long version, boolean revoked) {
    static final Word NONE = new Word(0, false);
    static final Comparator<Word> BY_WEIGHT =
        Comparator.comparingLong(Word::version).thenComparing(Word::revoked);
  }

  private final Links links;
  private final Collection<Replica> replicas;
  private final Executor workers;

  RevocationPoll(Links links, Collection<Replica> replicas, Executor workers) {
    this.links = links;
    this.replicas = replicas;
    this.workers = workers;
  }

  /** Blocks. The latest copy that can be reached counts. */
  boolean isRevoked(Caller caller, Collection<String> nodes) {
    byte[] question = Json.write(caller).getBytes(UTF_8);
    List<CompletableFuture<Word>> answers =
        nodes.stream()
            .filter(node -> !node.equals(links.self()))
            .map(
                node ->
                    links
                        .request(node, Lane.REVOCATIONS, question, NODE_TIMEOUT)
                        .thenApply(bytes -> Json.read(new String(bytes, UTF_8), Word.class))
                        .exceptionally(_ -> Word.NONE))
            .toList();
    return answers.stream()
        .map(CompletableFuture::join)
        .reduce(ownWord(caller), BinaryOperator.maxBy(Word.BY_WEIGHT))
        .revoked();
  }

  @Override
  public void handle(String peer, byte[] request, Consumer<byte[]> respond) {
    workers.execute(
        () -> {
          Word word = ownWord(Json.read(new String(request, UTF_8), Caller.class));
          respond.accept(Json.write(word).getBytes(UTF_8));
        });
  }

  private Word ownWord(Caller caller) {
    return replicas.stream().map(it -> wordOf(it, caller)).max(Word.BY_WEIGHT).orElse(Word.NONE);
  }

  private static Word wordOf(Replica replica, Caller caller) {
    try {
      RevocationLog known = replica.runningOrThrow().revocations(STORE_TIMEOUT);
      return new Word(known.version(), caller.isAmong(known.current()::isBlocked));
    } catch (RuntimeException e) {
      LOG.info("A replica cannot say who is revoked: {}", e.toString());
      return Word.NONE;
    }
  }
}
