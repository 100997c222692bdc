package dev.unpick.replication.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinksTest {
  private static final byte[] HELLO = "hello".getBytes(UTF_8);

  private final Address address = new Address("127.0.0.1", Ports.reserve());
  private final List<String> callers = new CopyOnWriteArrayList<>();
  private InstantSource serverClock = InstantSource.system();
  private InstantSource clientClock = InstantSource.system();
  @TempDir Path folder;

  @Test
  void bodiesOfAnySizeComeBackWhole() throws IOException {
    try (var _ = echo(null);
        Links client = client("secret", null)) {
      for (int size : new int[] {0, 1, 65_536, 5_000_000}) {
        byte[] body = new byte[size];
        new Random(size).nextBytes(body);
        assertThat(ask(client, "server", body).join()).isEqualTo(body);
      }
      assertThat(callers).containsOnly("client");
    }
  }

  @Test
  void theElectionsAndTheRoutingHearOfAFrozenPeer_andOfItsReturn() throws Exception {
    var lost = new CompletableFuture<String>();
    var thaw = new CompletableFuture<Boolean>();
    try (Links server = echo(null);
        Links client = client("secret", null)) {
      client.serve(
          Lane.RAFT,
          new Links.Service() {
            @Override
            public void handle(String peer, byte[] request, Consumer<byte[]> respond) {}

            @Override
            public void peerLost(String peer) {
              lost.complete(peer);
            }
          });
      var detours = new Detours(client);
      ask(client, "server", HELLO).join();
      server.schedule(0, thaw::join);
      client.takePulses();

      try {
        assertThat(lost.get(1, TimeUnit.MINUTES)).isEqualTo("server");
        assertNotDelivered(detours.request("server", Lane.COMMANDS, HELLO, Duration.ofMinutes(1)));
      } finally {
        thaw.complete(true);
      }
      while (!client.silent().isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(callers).hasSize(1);
    }
  }

  @Test
  void aNodeHoldsOnlySoManyBytesOfLargeAppends_howeverManyLeadersSendThem() throws Exception {
    var entry = new byte[Links.LARGE_BYTES + 1];
    var held = new LinkedBlockingQueue<Consumer<byte[]>>();
    var leaders = new ArrayList<Links>();
    var config = new LinkConfig("server", address, Map.of(), "secret", null);
    try (Links server = Links.open(config, serverClock, 2L * entry.length)) {
      server.serve(Lane.RAFT, (_, _, respond) -> held.add(respond));
      Function<Links, CompletableFuture<byte[]>> append =
          it -> it.request("server", Lane.RAFT, entry, Duration.ofMinutes(1));
      for (String name : List.of("a", "b", "c")) {
        var own = new Address("127.0.0.1", Ports.reserve());
        leaders.add(
            Links.open(
                new LinkConfig(name, own, Map.of("server", address), "secret", null), clientClock));
      }
      var _ = append.apply(leaders.get(0));
      var _ = append.apply(leaders.get(1));
      Consumer<byte[]> first = held.take();
      var _ = held.take();

      assertThatThrownBy(() -> append.apply(leaders.get(2)).get(10, TimeUnit.SECONDS))
          .hasMessageContaining("no room");

      first.accept(HELLO);
      CompletableFuture<byte[]> again = append.apply(leaders.get(2));
      held.take().accept(HELLO);
      assertThat(again.join()).isEqualTo(HELLO);
    } finally {
      leaders.forEach(Links::close);
    }
  }

  @Test
  void requestsThatAwaitAnAnswerHaveALimit() throws IOException {
    try (var _ = echo(null);
        Links client = client("secret", null)) {
      var oneTooMany = new CompletableFuture<CompletableFuture<byte[]>>();
      // On the event loop, so that no answer is read meanwhile.
      client.schedule(
          0,
          () -> {
            for (int i = 0; i < Outbound.MAX_PENDING; i++) {
              var _ = ask(client, "server", HELLO);
            }
            oneTooMany.complete(ask(client, "server", HELLO));
          });
      assertThatThrownBy(oneTooMany.join()::join).hasMessageContaining("too many requests");
    }
  }

  @Test
  void aWrongSecretOrNameReachesNoService() throws IOException {
    try (var _ = echo(null);
        Links guesser = client("guess", null);
        Links mistaken = client("secret", null)) {
      assertNotDelivered(ask(guesser, "server", HELLO));
      assertNotDelivered(ask(mistaken, "other", HELLO));
      assertThat(callers).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"P40D, PT0S, ahead of", "PT0S, P40D, behind", "PT15M, PT0S, ahead of"})
  void aNodeThatStartedInTheFutureIsLinkedToNobody(Duration server, Duration own, String how)
      throws IOException {
    serverClock = InstantSource.offset(serverClock, server);
    clientClock = InstantSource.offset(clientClock, own);
    try (var _ = echo(null);
        Links client = client("secret", null)) {
      assertThatThrownBy(ask(client, "server", HELLO)::join)
          .hasMessageContaining("its clock is over 10 minutes " + how);
      assertThat(callers).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"PT5M, PT0S", "-PT8H, PT0S", "PT0S, -PT8H"})
  void aLittleSkewOrASuspendedMachineIsNoObstacle(Duration server, Duration own)
      throws IOException {
    serverClock = InstantSource.offset(serverClock, server);
    clientClock = InstantSource.offset(clientClock, own);
    try (var _ = echo(null);
        Links client = client("secret", null)) {
      assertThat(ask(client, "server", HELLO).join()).isEqualTo(HELLO);
    }
  }

  @Test
  void aStrangerThatAnnouncesALargeFrameIsCutOff() throws IOException {
    try (var _ = echo(null);
        var socket = new Socket(address.host(), address.port())) {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(Frame.HEADER_BYTES).putInt(1 << 20).array());
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("unpick-link-7");
      assertThat(callers).isEmpty();
    }
  }

  @Test
  void aNodeOfAnEarlierReleaseIsRefusedWithTheWayToUpgrade() throws IOException {
    try (var earlier = new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()));
        Links client = client("secret", null)) {
      CompletableFuture<byte[]> response = ask(client, "server", HELLO);
      try (Socket socket = earlier.accept()) {
        byte[] greeting = "unpick-link-1 00ff 1 1".getBytes(UTF_8);
        socket.getOutputStream().write(new Frame(Frame.HANDSHAKE, greeting).encode().array());

        assertThatThrownBy(response::join).hasMessageContaining("takes one full stop");
        assertThat(socket.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  void aFailureSaysWhetherTheRequestMayHaveArrived() throws IOException {
    try (Links client = client("secret", null)) {
      assertNotDelivered(ask(client, "other", HELLO));
      CompletableFuture<byte[]> response;
      try (Links server = echo(null)) {
        var arrived = new CompletableFuture<String>();
        server.serve(Lane.COMMANDS, (peer, _, _) -> arrived.complete(peer));
        response = ask(client, "server", HELLO);
        arrived.join();
      }
      assertThatThrownBy(response::join)
          .cause()
          .isInstanceOfSatisfying(
              LinkException.class, e -> assertThat(e.maybeDelivered()).isTrue());
    }
  }

  @Test
  void withTlsBothEndsNeedATrustedCertificate() throws Exception {
    LinkConfig.Tls trusted = certificate("trusted");
    LinkConfig.Tls foreign = certificate("foreign");
    try (var _ = echo(trusted);
        Links member = client("secret", trusted);
        Links plain = client("secret", null);
        Links stranger =
            client(
                "secret",
                new LinkConfig.Tls(foreign.certificate(), foreign.key(), trusted.authority()));
        Links wary =
            client(
                "secret",
                new LinkConfig.Tls(trusted.certificate(), trusted.key(), foreign.authority()))) {
      List.of(
              ask(plain, "server", HELLO),
              ask(stranger, "server", HELLO),
              ask(wary, "server", HELLO))
          .forEach(LinksTest::assertNotDelivered);
      assertThat(callers).isEmpty();
      assertThat(ask(member, "server", HELLO).join()).isEqualTo(HELLO);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesOfManyThreadsArriveWholeAlthoughTheSocketFillsUp(boolean encrypted) throws Exception {
    LinkConfig.Tls tls = encrypted ? certificate("trusted") : null;
    try (var _ = echo(tls);
        Links client = client("secret", tls)) {
      IntStream.range(0, 40)
          .mapToObj(
              number ->
                  CompletableFuture.runAsync(
                      () -> {
                        byte[] body = new byte[number % 10 == 0 ? 3_000_000 : number * 1000];
                        new Random(number).nextBytes(body);
                        assertThat(ask(client, "server", body).join()).isEqualTo(body);
                      },
                      Thread::startVirtualThread))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  @Test
  void aPeerThatIsTooBusyToGreetInTimeIsLinkedAllTheSame() throws Exception {
    LinkConfig.Tls tls = certificate("trusted");
    var door = new Address("127.0.0.1", Ports.reserve());
    var own = new Address("127.0.0.1", Ports.reserve());
    try (var _ = echo(tls);
        var slow = new ServerSocket(door.port(), 8, InetAddress.getByName(door.host()));
        Links client =
            Links.open(
                new LinkConfig("client", own, Map.of("server", door), "secret", tls),
                clientClock)) {
      var answered = new CompletableFuture<byte[]>();
      Thread asker =
          Thread.startVirtualThread(
              () -> {
                while (!Thread.interrupted() && !answered.isDone()) {
                  ask(client, "server", HELLO)
                      .thenApply(answered::complete)
                      .exceptionally(_ -> false)
                      .join();
                }
              });
      try {
        for (int dials = 1; !answered.isDone(); dials++) {
          assertThat(dials).isLessThanOrEqualTo(4);
          try (Socket dialed = slow.accept()) {
            Thread.sleep(4000);
            try (var onward = new Socket(address.host(), address.port())) {
              CompletableFuture.anyOf(answered, pipe(dialed, onward), pipe(onward, dialed)).join();
            }
          }
        }
      } finally {
        asker.interrupt();
      }
      assertThat(answered.join()).isEqualTo(HELLO);
    }
  }

  private static CompletableFuture<Void> pipe(Socket from, Socket to) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            from.getInputStream().transferTo(to.getOutputStream());
          } catch (IOException _) {
            // Either end has closed.
          }
        },
        Thread::startVirtualThread);
  }

  @Test
  void aTakenPortIsNamed() throws IOException {
    try (var _ = echo(null)) {
      assertThatThrownBy(() -> echo(null)).hasMessageContaining(address.toString());
    }
  }

  @Test
  void aLoopWithLongTurnsTakesMoreThanOneBufferInEach() throws Exception {
    LinkConfig.Tls tls = certificate("trusted");
    int buffers = 128;
    var turns = new AtomicInteger();
    try (Links server = echo(tls);
        Links client = client("secret", tls)) {
      server.serve(Lane.COMMANDS, (_, _, respond) -> respond.accept(HELLO));
      ask(client, "server", HELLO).join();
      dawdle(server, turns);

      ask(client, "server", new byte[buffers * (64 << 10)]).join();

      assertThat(turns).hasValueLessThan(buffers);
    }
  }

  private static void dawdle(Links links, AtomicInteger turns) {
    links.schedule(
        0,
        () -> {
          turns.incrementAndGet();
          LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
          dawdle(links, turns);
        });
  }

  private Links echo(LinkConfig.@Nullable Tls tls) throws IOException {
    Links server =
        Links.open(new LinkConfig("server", address, Map.of(), "secret", tls), serverClock);
    server.serve(
        Lane.COMMANDS,
        (peer, request, respond) -> {
          callers.add(peer);
          respond.accept(request);
        });
    return server;
  }

  private Links client(String secret, LinkConfig.@Nullable Tls tls) throws IOException {
    Map<String, Address> peers = Map.of("server", address, "other", address);
    return Links.open(
        new LinkConfig("client", new Address("127.0.0.1", Ports.reserve()), peers, secret, tls),
        clientClock);
  }

  private static CompletableFuture<byte[]> ask(Links client, String peer, byte[] body) {
    return client.request(peer, Lane.COMMANDS, body, Duration.ofMinutes(1));
  }

  private static void assertNotDelivered(CompletableFuture<byte[]> response) {
    assertThatThrownBy(response::join)
        .cause()
        .isInstanceOfSatisfying(LinkException.class, e -> assertThat(e.maybeDelivered()).isFalse());
  }

  /** A certificate that is its own authority. */
  private LinkConfig.Tls certificate(String name) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var subject = new X500Name("CN=" + name);
    Date from = Date.from(Instant.EPOCH);
    Date until = Date.from(Instant.now().plus(Duration.ofDays(1)));
    byte[] signed =
        new JcaX509v3CertificateBuilder(
                subject, BigInteger.ONE, from, until, subject, keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA384withECDSA").build(keys.getPrivate()))
            .getEncoded();
    Path certificate = pem(name + ".pem", "CERTIFICATE", signed);
    return new LinkConfig.Tls(
        certificate,
        pem(name + ".key", "PRIVATE KEY", keys.getPrivate().getEncoded()),
        certificate);
  }

  private Path pem(String name, String type, byte[] bytes) throws IOException {
    try (var writer = new PemWriter(Files.newBufferedWriter(folder.resolve(name)))) {
      writer.writeObject(new PemObject(type, bytes));
    }
    return folder.resolve(name);
  }
}
