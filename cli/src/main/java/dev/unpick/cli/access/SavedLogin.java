package dev.unpick.cli.access;

import dev.unpick.model.Json;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What {@code unpick login} keeps. Its token goes only to the nodes that it was got from. */
record SavedLogin(List<URI> urls, @Nullable String authority, String token, String expires) {
  private static final String FILE = "session.json";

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

  Connection open() {
    return Connection.open(urls, authority == null ? null : Path.of(authority), unexpiredToken());
  }

  String unexpiredToken() {
    if (Instant.parse(expires).isBefore(Instant.now())) {
      throw new CommandFailure("Your sign-on ended at " + expires + ". Run unpick login");
    }
    return token;
  }

  private static Path folder() {
    return StateFolder.of("login");
  }
}
