package dev.unpick.replication.link;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits connections that prove the secret, and gives their requests to each lane's service. */
final class Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  private static final int MAX_STRANGERS = 2048;

  /** A peer that leaves this much of its responses unread is cut off. */
  private static final long MAX_UNREAD_BYTES = 2L * Links.MAX_BODY_BYTES;

  private record Origin(String peer, Lane lane) {}

  private final Handshake handshake;
  private final Sockets sockets;
  private final LargeArrivals arrivals;
  private final Pulse pulse;
  private final Map<Lane, Links.Service> services = new ConcurrentHashMap<>();
  private final Set<Inbound> strangers = new HashSet<>();
  private final Map<Origin, Inbound> admitted = new HashMap<>();
  private boolean warnedThisSweep;

  Listener(Handshake handshake, Sockets sockets, LargeArrivals arrivals, Pulse pulse) {
    this.pulse = pulse;
    this.arrivals = arrivals;
    this.handshake = handshake;
    this.sockets = sockets;
  }

  void serve(Lane lane, Links.Service service) {
    services.put(lane, service);
  }

  void peerLost(String peer, Lane lane) {
    Links.Service service = services.get(lane);
    if (service != null) {
      service.peerLost(peer);
    }
  }

  void accept(SocketChannel socket) {
    try {
      if (strangers.size() >= MAX_STRANGERS) {
        socket.close();
        return;
      }
      var inbound = new Inbound(socket);
      strangers.add(inbound);
      handshake.listen(inbound.connection, inbound::admit);
    } catch (IOException _) {
      // It has gone already.
    }
  }

  void sweep(Consumer<String> heard) {
    admitted.forEach(
        (origin, inbound) -> {
          if (inbound.connection.takeHeard()) {
            heard.accept(origin.peer());
          }
        });
    arrivals.sweep();
    warnedThisSweep = false;
    for (Inbound stranger : List.copyOf(strangers)) {
      if (++stranger.sweeps > Outbound.MOST_HANDSHAKE_SWEEPS) {
        stranger.connection.close("it did not finish the handshake");
      }
    }
  }

  private final class Inbound {
    final Connection connection;
    final String address;
    @Nullable Origin origin;
    LargeArrivals.@Nullable Arrival arriving;
    int sweeps;

    Inbound(SocketChannel socket) throws IOException {
      address = socket.socket().getInetAddress().getHostAddress() + ":" + socket.socket().getPort();
      connection = sockets.adopt(socket, this::closed);
    }

    void admit(String peer, Lane lane) {
      var proved = new Origin(peer, lane);
      origin = proved;
      strangers.remove(this);
      Inbound older = admitted.put(proved, this);
      if (older != null) {
        older.connection.close("it has dialed again");
      }
      connection.whenHeard(() -> pulse.heard(peer));
      connection.trust(frame -> receive(proved, frame));
      if (lane == Lane.RAFT) {
        connection.guard(this::hasRoom);
      }
    }

    boolean hasRoom(long id, int bytes) {
      if (bytes > Links.LARGE_BYTES) {
        if (arrivals.isFull()) {
          connection.write(Frame.of(Frame.NO_ROOM, id).encode());
          return false;
        }
        arriving = arrivals.begin(bytes);
      }
      return true;
    }

    /** Gives up the room of the frame that was last begun, when it is run. */
    Runnable takeArrival() {
      LargeArrivals.Arrival taken = arriving;
      arriving = null;
      return taken == null ? () -> {} : taken::end;
    }

    void receive(Origin from, Frame frame) {
      if (frame.id() == Frame.PING) {
        connection.write(frame.encode());
        return;
      }
      Links.Service service = services.get(from.lane());
      if (service == null) {
        connection.close("this node is still starting");
        return;
      }
      long id = frame.id();
      Runnable release = takeArrival();
      try {
        service.handle(
            from.peer(),
            frame.body(),
            response -> {
              release.run();
              respond(id, response);
            });
      } catch (RuntimeException e) {
        LOG.error("A request from {} could not be handled", from.peer(), e);
        connection.close(e.toString());
      }
    }

    void respond(long id, byte[] response) {
      if (connection.unwrittenBytes() > MAX_UNREAD_BYTES) {
        connection.closeSoon("it does not read its responses");
      } else {
        connection.write(new Frame(id, response).encode());
      }
    }

    void closed(String reason) {
      takeArrival().run();
      if (origin == null) {
        strangers.remove(this);
        if (!warnedThisSweep) {
          warnedThisSweep = true;
          LOG.warn("Turned away a connection from {}: {}", address, reason);
        }
      } else if (admitted.remove(origin, this)) {
        peerLost(origin.peer(), origin.lane());
      }
    }
  }
}
