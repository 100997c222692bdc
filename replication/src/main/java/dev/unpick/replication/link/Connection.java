package dev.unpick.replication.link;

import dev.unpick.model.store.CommitClock;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One socket, seen as a stream of frames. Any thread may write, and does so itself as far as the
 * socket has room, which saves waking the event loop. One that finds another writing leaves its
 * frames to that one, so nobody waits for a system call. All else is the event loop's.
 */
final class Connection implements Cork.Flushable {
  /** Until a peer has proved itself, it cannot make this node allocate more than this. */
  private static final int MAX_HANDSHAKE_BYTES = 1024;

  /** After this many the event loop goes on, so that a large frame holds nobody up. */
  private static final int WRITES_IN_A_ROW = 8;

  /** With one read in each turn of the loop, a node would take in less the busier it became. */
  private static final int MOST_BYTES_IN_A_TURN = 1 << 20;

  /** A read of less has emptied the socket. */
  private static final int FULL_READ_BYTES = 32 << 10;

  /** A node that starts meets hundreds of handshakes, which must not hold up its open links. */
  private static final Executor HANDSHAKES =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("handshakes").daemon().factory());

  private final EventLoop loop;
  private final CommitClock commitClock;
  private final SocketChannel channel;
  private final SelectionKey key;
  private final @Nullable Tls tls;
  private final Consumer<String> onClose;
  private final byte[] header = new byte[Frame.HEADER_BYTES];
  private final ByteBuffer fields = ByteBuffer.wrap(header);
  private Consumer<Frame> receiver = _ -> {};
  private int maxBodyBytes = MAX_HANDSHAKE_BYTES;
  private byte @Nullable [] body;
  private int filled;
  private int unwanted;
  private Door door = (_, _) -> true;
  private boolean heard;
  private Runnable onHeard = () -> {};

  // These belong to the thread that is writing.
  private final Queue<ByteBuffer> taken = new ArrayDeque<>();
  private @Nullable ByteBuffer halfWritten;

  private final AtomicLong queuedBytes = new AtomicLong();

  // These are guarded by the connection's lock.
  private final Queue<ByteBuffer> frames = new ArrayDeque<>();
  private boolean writing;
  private boolean flushAgain;

  /** No clock is sent during the handshake, which any release must be able to read. */
  private long sentClock = Long.MAX_VALUE;

  private boolean awaitsRoom;
  private volatile boolean closed;

  interface Door {
    /** A frame that it turns away is skipped. */
    boolean admits(long id, int bytes);
  }

  /** Closes the channel if it throws. */
  Connection(
      EventLoop loop,
      CommitClock commitClock,
      SocketChannel channel,
      @Nullable TlsContexts security,
      boolean dialed,
      Consumer<String> onClose)
      throws IOException {
    this.loop = loop;
    this.commitClock = commitClock;
    this.channel = channel;
    this.onClose = onClose;
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      tls =
          security == null ? null : new Tls(security.latest(), dialed, loop.buffers, this::compute);
      key = loop.register(channel, SelectionKey.OP_READ, this::ready);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    flush();
  }

  void expectHandshake(Consumer<Frame> step) {
    receiver = step;
  }

  void guard(Door other) {
    door = other;
  }

  synchronized void trust(Consumer<Frame> traffic) {
    receiver =
        frame -> {
          if (frame.id() == Frame.CLOCK) {
            commitClock.observe(frame.number());
          } else {
            traffic.accept(frame);
          }
        };
    sentClock = 0;
    maxBodyBytes = Links.MAX_BODY_BYTES;
  }

  /** Roughly. Any thread may ask. */
  long unwrittenBytes() {
    return queuedBytes.get();
  }

  /** Runs the task now, and whenever bytes arrive. */
  void whenHeard(Runnable task) {
    onHeard = task;
    task.run();
  }

  /** Whether any byte arrived since the last call. */
  boolean takeHeard() {
    boolean result = heard;
    heard = false;
    return result;
  }

  /** Any thread may. It never blocks, and calls nobody back. */
  void write(ByteBuffer frame) {
    write(List.of(frame));
  }

  void write(List<ByteBuffer> frame) {
    synchronized (this) {
      if (closed) {
        return;
      }
      long time = commitClock.latest();
      if (time > sentClock) {
        sentClock = time;
        queue(Frame.of(Frame.CLOCK, time).encode());
      }
      frame.forEach(this::queue);
      if (awaitsRoom || writing) {
        return;
      }
    }
    if (!Cork.holds(this)) {
      flush();
    }
  }

  private void queue(ByteBuffer frame) {
    frames.add(frame);
    queuedBytes.addAndGet(frame.remaining());
  }

  /** Any thread may. */
  @Override
  public void flush() {
    synchronized (this) {
      flushAgain = true;
      if (writing || closed || !key.isValid()) {
        return;
      }
      writing = true;
    }
    try {
      writeSome();
    } catch (IOException | CancelledKeyException e) {
      closeSoon(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      closeSoon("a frame could not be written");
      throw e;
    }
  }

  /** Any thread may. */
  void closeSoon(String reason) {
    loop.execute(() -> close(reason));
  }

  void close(String reason) {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      frames.clear();
    }
    try {
      channel.close();
    } catch (IOException _) {
      // The descriptor is released all the same.
    }
    onClose.accept(reason);
  }

  private void writeSome() throws IOException {
    for (int writes = 1; ; writes++) {
      takeFrames();
      ByteBuffer leaving = halfWritten == null ? gather() : halfWritten;
      // Frames that wait for the TLS handshake give nothing to write.
      boolean more = leaving.hasRemaining() && !taken.isEmpty();
      if (leaving.hasRemaining()) {
        channel.write(leaving);
      }
      boolean isFull = leaving.hasRemaining();
      halfWritten = isFull ? leaving : null;
      if (!isFull) {
        loop.buffers.giveBack(leaving);
      }
      synchronized (this) {
        more |= isFull || flushAgain || !frames.isEmpty();
        if (!more || isFull || writes == WRITES_IN_A_ROW) {
          writing = false;
          awaitRoom(more);
          return;
        }
      }
    }
  }

  private synchronized void takeFrames() {
    flushAgain = false;
    taken.addAll(frames);
    frames.clear();
  }

  private void awaitRoom(boolean awaits) {
    if (awaits != awaitsRoom) {
      awaitsRoom = awaits;
      key.interestOps(SelectionKey.OP_READ | (awaits ? SelectionKey.OP_WRITE : 0));
      loop.wake();
    }
  }

  private ByteBuffer gather() throws IOException {
    ByteBuffer leaving = loop.buffers.borrow();
    if (tls != null) {
      queuedBytes.addAndGet(-tls.seal(taken, leaving));
      return leaving.flip();
    }
    for (ByteBuffer frame; leaving.hasRemaining() && (frame = taken.peek()) != null; ) {
      int count = Math.min(frame.remaining(), leaving.remaining());
      leaving.put(frame.array(), frame.arrayOffset() + frame.position(), count);
      if (!frame.position(frame.position() + count).hasRemaining()) {
        taken.remove();
      }
    }
    queuedBytes.addAndGet(-leaving.position());
    return leaving.flip();
  }

  /** Does a handshake's arithmetic, unless the peer has given up meanwhile, and then goes on. */
  private void compute(Runnable arithmetic) {
    HANDSHAKES.execute(
        () -> {
          if (!closed) {
            arithmetic.run();
            loop.execute(
                () -> {
                  flush();
                  read();
                });
          }
        });
  }

  private void ready() {
    if (!closed && key.isWritable()) {
      flush();
    }
    if (!closed && key.isReadable()) {
      read();
    }
  }

  private void read() {
    for (int taken = 0, count = FULL_READ_BYTES;
        !closed && count >= FULL_READ_BYTES && taken < MOST_BYTES_IN_A_TURN;
        taken += count) {
      count = readOnce();
    }
  }

  /** Returns how many bytes it took from the socket. */
  private int readOnce() {
    try {
      ByteBuffer bytes = loop.scratch();
      int count = tls == null ? channel.read(bytes) : tls.open(channel, bytes, this::flush);
      if (count > 0) {
        heard = true;
        onHeard.run();
      }
      receive(bytes.flip());
      if (count < 0) {
        close("the peer closed the connection");
      }
      return count;
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // The rest of what was read is lost, so the next bytes would not be a header.
      close("a frame could not be handled: " + e);
    }
    return 0;
  }

  private void receive(ByteBuffer bytes) {
    while (!closed) {
      int skipped = Math.min(unwanted, bytes.remaining());
      bytes.position(bytes.position() + skipped);
      unwanted -= skipped;
      byte[] target = body == null ? header : body;
      int count = Math.min(target.length - filled, bytes.remaining());
      bytes.get(target, filled, count);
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
    int length = fields.getInt(0);
    if (length < 0 || length > maxBodyBytes) {
      close("a frame of " + length + " bytes is over the limit of " + maxBodyBytes);
    } else if (!door.admits(fields.getLong(Frame.ID_OFFSET), length)) {
      unwanted = length;
    } else {
      try {
        body = new byte[length];
      } catch (OutOfMemoryError _) {
        close("there is no memory for a frame of " + length + " bytes");
      }
    }
  }

  private void deliver(byte[] content) {
    if (Frame.checksum(header, content) == fields.getInt(Frame.CHECKSUM_OFFSET)) {
      receiver.accept(new Frame(fields.getLong(Frame.ID_OFFSET), content));
    } else {
      close("a frame failed its checksum");
    }
  }
}
