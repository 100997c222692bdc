package dev.unpick.cli.access;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.unpick.client.DeviceSignOn;
import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.client.wire.SignOn;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What {@code unpick login} keeps. Its token goes only to the nodes that it was got from. */
record SavedLogin(
    List<URI> urls,
    @Nullable String authority,
    String token,
    String expires,
    @Nullable String renewal) {
  private static final String FILE = "session.json";

  /** A command does not begin with a token that has less, so most never renew it as they run. */
  private static final Duration LEAST_LIFE = Duration.ofMinutes(10);

  private static final int RENEWAL_TRIES = 3;

  static SavedLogin of(List<URI> urls, @Nullable String authority, SignOn.Finished finished) {
    return new SavedLogin(
        urls,
        authority,
        requireNonNull(finished.token()),
        requireNonNull(finished.holder()).expires(),
        finished.renewal());
  }

  static Optional<SavedLogin> find() throws IOException {
    Path file = folder().resolve(FILE);
    return Files.exists(file)
        ? Optional.of(Json.read(Files.readString(file), SavedLogin.class))
        : Optional.empty();
  }

  static boolean forget() throws IOException {
    return Files.deleteIfExists(folder().resolve(FILE));
  }

  void save() throws IOException {
    StateFolder.write(folder(), FILE, Json.write(this));
  }

  boolean isAtAnyOf(List<URI> nodes) {
    return nodes.stream().map(node -> node.resolve("/")).anyMatch(urls::contains);
  }

  /** A person may have signed on through a proxy, or under another name for the same nodes. */
  boolean isSignedBy(Cluster cluster) {
    return new Tokens(cluster.name(), KeyRing.open(cluster.secrets())).hasSigned(token);
  }

  Connection open() throws IOException {
    return open(bearer -> Connection.open(urls, trusted(), bearer));
  }

  /** The connection's token lasts for as long as the provider renews it. */
  Connection open(Function<String, Connection> connect) throws IOException {
    SavedLogin login = unexpired();
    Connection connection;
    try {
      connection = connect.apply(login.token);
    } catch (RefusedException e) {
      if (e.problem() != Problem.UNAUTHENTICATED || login.renewal == null) {
        throw e;
      }
      login = login.renewed(); // Its signing key may have been retired.
      connection = connect.apply(login.token);
    }
    return login.renewal == null ? connection : connection.with(new LastingToken(login));
  }

  /** Empty once the person has signed off, or somebody else has signed on. */
  Optional<SavedLogin> renewedIfStillSaved() throws IOException {
    return find().filter(this::isSamePerson).isEmpty() ? Optional.empty() : Optional.of(renewed());
  }

  private boolean isSamePerson(SavedLogin other) {
    return urls.equals(other.urls)
        && (token.equals(other.token)
            || Tokens.claimant(token).equals(Tokens.claimant(other.token)));
  }

  SavedLogin unexpired() throws IOException {
    String why = ". Run unpick login";
    if (renewal != null && endsWithin(LEAST_LIFE)) {
      try {
        return renewed();
      } catch (RefusedException e) {
        why =
            ", and was not renewed. "
                + e.getMessage()
                + (e.problem().retryable() ? ". Try again" : why);
      }
    }
    if (endsWithin(Duration.ZERO)) {
      throw new CommandFailure("Your sign-on ended at " + expires + why);
    }
    return this;
  }

  private boolean endsWithin(Duration span) {
    return Instant.parse(expires).isBefore(Instant.now().plus(span));
  }

  /** Commands take turns, since a provider may end the session if a renewal is used twice. */
  private SavedLogin renewed() throws IOException {
    synchronized (SavedLogin.class) {
      try (var turn = FileChannel.open(folder().resolve("lock"), CREATE, WRITE);
          var _ = turn.lock();
          var signOn = new DeviceSignOn(urls, trusted())) {
        SavedLogin latest = find().filter(it -> it.urls.equals(urls)).orElse(this);
        return latest.token.equals(token) ? latest.renewedAt(signOn, RENEWAL_TRIES) : latest;
      }
    }
  }

  /** Each new secret is saved at once, since the provider may have spent the one before. */
  private SavedLogin renewedAt(DeviceSignOn signOn, int tries) throws IOException {
    SignOn.Finished answer = signOn.renew(requireNonNull(renewal));
    ProblemDetails problem = answer.refusal();
    SavedLogin next =
        problem == null
            ? of(urls, authority, answer)
            : new SavedLogin(urls, authority, token, expires, answer.renewal());
    next.save();
    if (problem == null) {
      return next;
    }
    var refusal = new RefusedException(problem.toRefusal());
    if (tries == 1 || !refusal.problem().retryable()) {
      throw refusal;
    }
    return next.renewedAt(signOn, tries - 1);
  }

  @Nullable Path trusted() {
    return authority == null ? null : Path.of(authority);
  }

  private static Path folder() {
    return StateFolder.of("login");
  }
}
