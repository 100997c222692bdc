package dev.unpick.replication.link;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One socket, seen as a stream of frames. Only the event loop touches it. */
final class Connection {
  /** Until a peer has proved itself, it cannot make this node allocate more than this. */
  private static final int MAX_HANDSHAKE_BYTES = 1024;

  private final NetSocket socket;
  private final Consumer<String> onClose;
  private final byte[] header = new byte[Frame.HEADER_BYTES];
  private Consumer<Frame> receiver = _ -> {};
  private int maxBodyBytes = MAX_HANDSHAKE_BYTES;
  private byte @Nullable [] body;
  private int filled;
  private long unwrittenBytes;
  private boolean heard;
  private boolean closed;

  Connection(NetSocket socket, Consumer<String> onClose) {
    this.socket = socket;
    this.onClose = onClose;
    socket.handler(this::receive);
    socket.exceptionHandler(error -> close(String.valueOf(error.getMessage())));
    socket.closeHandler(_ -> close("the peer closed the connection"));
  }

  void expectHandshake(Consumer<Frame> step) {
    receiver = step;
  }

  void trust(Consumer<Frame> traffic) {
    receiver = traffic;
    maxBodyBytes = Links.MAX_BODY_BYTES;
  }

  long unwrittenBytes() {
    return unwrittenBytes;
  }

  /** Whether any byte arrived since the last call. */
  boolean takeHeard() {
    boolean result = heard;
    heard = false;
    return result;
  }

  void write(Buffer frame) {
    if (!closed) {
      int length = frame.length();
      unwrittenBytes += length;
      socket.write(frame).onComplete(_ -> unwrittenBytes -= length);
    }
  }

  void close(String reason) {
    if (!closed) {
      closed = true;
      // NetSocket.close would first wait to flush, which never ends on a link that has gone dark.
      var _ = ((NetSocketInternal) socket).channelHandlerContext().close();
      onClose.accept(reason);
    }
  }

  private void receive(Buffer bytes) {
    heard = true;
    int offset = 0;
    while (!closed) {
      byte[] target = body == null ? header : body;
      int count = Math.min(target.length - filled, bytes.length() - offset);
      bytes.getBytes(offset, offset + count, target, filled);
      offset += count;
      filled += count;
      if (filled < target.length) {
        return;
      }
      filled = 0;
      if (body == null) {
        beginBody();
      } else {
        body = null;
        deliver(target);
      }
    }
  }

  private void beginBody() {
    int length = ByteBuffer.wrap(header).getInt(0);
    if (length < 0 || length > maxBodyBytes) {
      close("a frame of " + length + " bytes is over the limit of " + maxBodyBytes);
    } else {
      try {
        body = new byte[length];
      } catch (OutOfMemoryError _) {
        // Vert.x would log it and go on, and the body's bytes would be read as headers.
        close("there is no memory for a frame of " + length + " bytes");
      }
    }
  }

  private void deliver(byte[] content) {
    ByteBuffer fields = ByteBuffer.wrap(header);
    var frame = new Frame(fields.getLong(8), content);
    if (frame.checksum() != fields.getInt(4)) {
      close("a frame failed its checksum");
      return;
    }
    try {
      receiver.accept(frame);
    } catch (RuntimeException e) {
      close("a frame could not be handled: " + e);
    }
  }
}
