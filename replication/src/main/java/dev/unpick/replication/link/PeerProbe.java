package dev.unpick.replication.link;

import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Lets a node with an empty folder find out which restore its peers belong to, before it links. */
public final class PeerProbe {
  private static final long PATIENCE_SECONDS = 5;

  private PeerProbe() {}

  /** The {@link LinkConfig#suffix} of each peer that answers in time, and proves the secret. */
  public static List<String> suffixes(LinkConfig config) throws IOException {
    TlsContexts security = config.tls() == null ? null : new TlsContexts(config.tls());
    var loop = new EventLoop();
    var sockets = new Sockets(loop, security);
    sockets.setAddresses(config.peers());
    var handshake = new Handshake(config.self(), config.secret(), "", InstantSource.system());
    var opened = new CopyOnWriteArrayList<Connection>();
    var answers = new ArrayList<CompletableFuture<Optional<String>>>();
    loop.start();
    try {
      for (String peer : config.peers().keySet()) {
        if (peer.equals(config.self())) {
          continue;
        }
        var answer = new CompletableFuture<Optional<String>>();
        answers.add(answer.completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS));
        sockets.dial(
            peer,
            connection -> {
              opened.add(connection);
              handshake.probe(connection, peer, suffix -> answer.complete(Optional.of(suffix)));
            },
            _ -> answer.complete(Optional.empty()));
      }
      return answers.stream().flatMap(answer -> answer.join().stream()).toList();
    } finally {
      sockets.close();
      loop.stop(() -> opened.forEach(connection -> connection.close("it has answered")));
    }
  }
}
