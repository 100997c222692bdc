package dev.unpick.connectors;

import jakarta.mail.Session;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Bounds what a mail server sends on one connection, in bytes and in time. The library keeps a
 * reply of any length, and times each read alone, so this works below it, and below TLS.
 */
final class ReplyLimit extends SocketFactory {
  /** For all of one mail's replies, with a TLS handshake. A line of a reply may have 512. */
  static final int MAX_BYTES = 256 * 1024;

  private final Duration timeout;
  private long bytesLeft;
  private long deadlineNanos;

  ReplyLimit(Duration timeout) {
    this.timeout = timeout;
  }

  /** A session with the same settings, whose sockets come from here. */
  Session appliedTo(Session session) {
    var settings = (Properties) session.getProperties().clone();
    settings.put("mail.smtp.socketFactory", this);
    settings.put("mail.smtp.socketFactory.fallback", false);
    return Session.getInstance(settings);
  }

  void beginMail() {
    bytesLeft = MAX_BYTES;
    beginWait();
  }

  void beginWait() {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new Limited(this, super.getInputStream());
      }
    };
  }

  private final class Limited extends FilterInputStream {
    private final Socket socket;

    Limited(Socket socket, InputStream in) {
      super(in);
      this.socket = socket;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      if (bytesLeft <= 0) {
        throw new IOException("The server's replies have over " + MAX_BYTES + " bytes");
      }
      long millisLeft = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
      if (millisLeft <= 0) {
        throw new SocketTimeoutException("The reply took over " + timeout.toSeconds() + " s");
      }
      socket.setSoTimeout((int) millisLeft);
      int count = in.read(into, from, length);
      bytesLeft -= Math.max(count, 0);
      return count;
    }
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw onlyUnconnected();
  }

  private static UnsupportedOperationException onlyUnconnected() {
    return new UnsupportedOperationException("The mail library connects its sockets itself");
  }
}
