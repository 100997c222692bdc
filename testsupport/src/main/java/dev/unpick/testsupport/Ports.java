package dev.unpick.testsupport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Ports that stay a test's own while its server is not yet started, or stopped. */
public final class Ports {
  // Keeps the sockets from being collected, which would close them.
  private static final List<Socket> HELD = new ArrayList<>();

  private Ports() {}

  /**
   * A port that refuses connections until a server listens on it. Until this process ends, the
   * system gives it to nobody who asks for any free port, and to no outgoing connection.
   *
   * <p>It is held by a socket that is bound and never listens. That does not keep out a server that
   * names the port and sets {@code SO_REUSEADDR}, as Java's servers and PostgreSQL do.
   */
  public static synchronized int reserve() {
    var holder = new Socket();
    HELD.add(holder);
    try {
      holder.setReuseAddress(true);
      holder.bind(new InetSocketAddress(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return holder.getLocalPort();
  }
}
