package dev.unpick.replication.link;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS on one connection. One thread may seal while another opens. The links' own handshake
 * checks the peer's name, so a certificate need not list its addresses.
 */
final class Tls {
  static final String PROTOCOL = "TLSv1.3";

  /** Sealing or opening a record costs more than a small frame's bytes do. */
  private static final int FRAMES_PER_RECORD = 64;

  private final SSLEngine engine;
  private final Buffers buffers;
  private final Executor computer;
  private @Nullable ByteBuffer unopened;

  /** While the handshake's arithmetic runs, a call of the engine would block. */
  private volatile boolean computing;

  /**
   * @param computer runs the handshake's arithmetic, and then has the connection seal and open
   *     again
   */
  Tls(SSLContext context, boolean dialed, Buffers buffers, Executor computer) throws SSLException {
    this.buffers = buffers;
    this.computer = computer;
    engine = context.createSSLEngine();
    engine.setEnabledProtocols(new String[] {PROTOCOL});
    engine.setUseClientMode(dialed);
    engine.setNeedClientAuth(true);
    engine.beginHandshake();
  }

  /**
   * Moves what the handshake has to say, and after it the frames, into a buffer while they fit.
   *
   * @return how many bytes of the frames it took
   */
  int seal(Queue<ByteBuffer> frames, ByteBuffer sealed) throws SSLException {
    int taken = 0;
    while (!computing
        && (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP || !frames.isEmpty())) {
      SSLEngineResult result = engine.wrap(firstOf(frames), sealed);
      taken += result.bytesConsumed();
      while (!frames.isEmpty() && !frames.element().hasRemaining()) {
        frames.remove();
      }
      if (result.bytesProduced() == 0) {
        break;
      }
    }
    return taken;
  }

  private static ByteBuffer[] firstOf(Queue<ByteBuffer> frames) {
    var first = new ByteBuffer[Math.min(frames.size(), FRAMES_PER_RECORD)];
    Iterator<ByteBuffer> each = frames.iterator();
    Arrays.setAll(first, _ -> each.next());
    return first;
  }

  /** Reads and opens whole records. The buffer must be larger than one read. */
  int open(SocketChannel channel, ByteBuffer plain, Runnable flush) throws IOException {
    ByteBuffer arrived = unopened == null ? buffers.borrow() : unopened;
    if (!arrived.hasRemaining()) {
      throw new SSLException("it sent more than a handshake needs");
    }
    int count = channel.read(arrived);
    arrived.flip();
    try {
      for (boolean more = true; more && !computing && arrived.hasRemaining(); ) {
        SSLEngineResult result = engine.unwrap(arrived, plain);
        if (result.getStatus() == Status.CLOSED) {
          return -1;
        }
        more = result.getStatus() == Status.OK && result.bytesConsumed() > 0;
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
          computing = true;
          computer.execute(this::runTasks);
        } else if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
          flush.run();
        }
      }
    } catch (SSLException e) {
      // The alert tells the peer why.
      flush.run();
      throw e;
    }
    unopened = arrived.hasRemaining() ? arrived.compact() : null;
    if (unopened == null) {
      buffers.giveBack(arrived);
    }
    return count;
  }

  private void runTasks() {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    computing = false;
  }
}
