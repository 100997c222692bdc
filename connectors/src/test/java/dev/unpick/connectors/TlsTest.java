package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.unpick.connectors.ConnectorConfig.Security;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.Mail;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Receivers behind TLS, with a certificate for 127.0.0.1 and no other name. */
@SuppressWarnings("NullAway.Init")
class TlsTest {
  private static final String STORE_PASSWORD = "only-a-test";
  private static final Mail MAIL = new Mail("Your invoice", "It is 10.");
  private static SSLContext jdkDefault;
  private static SSLContext own;

  @BeforeAll
  static void makeCertificate(@TempDir Path folder) throws Exception {
    String arguments =
        "keytool -genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1 -keystore keys"
            + " -storepass "
            + STORE_PASSWORD;
    String[] command = arguments.split(" ", -1);
    command[0] = Path.of(System.getProperty("java.home"), "bin", command[0]).toString();
    assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor()).isZero();
    var store = KeyStore.getInstance(folder.resolve("keys").toFile(), STORE_PASSWORD.toCharArray());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, STORE_PASSWORD.toCharArray());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    own = SSLContext.getInstance("TLS");
    own.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    jdkDefault = SSLContext.getDefault();
  }

  @AfterEach
  void stopTrusting() {
    SSLContext.setDefault(jdkDefault);
  }

  @ParameterizedTest
  @EnumSource(names = {"STARTTLS", "TLS"})
  void theLoginAndTheMailAreEncrypted(Security security) throws IOException {
    SSLContext.setDefault(own);
    try (var server = new MailServer(security);
        Sender sender = server.sender("127.0.0.1", "shop")) {
      for (int mail = 0; mail < 2; mail++) {
        assertThat(sender.attempt(Attempt.Verb.SEND, "ann@example.com", MAIL))
            .isEqualTo(Outcome.done(""));
      }
      assertThat(server.inTheClear).allMatch(line -> line.matches("EHLO .*|STARTTLS"));
      assertThat(server.encrypted)
          .containsOnlyOnce(MailServer.LOGIN)
          .filteredOn("."::equals)
          .hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "STARTTLS, false, 127.0.0.1",
    "TLS, false, 127.0.0.1",
    "STARTTLS, true, localhost",
    "TLS, true, localhost"
  })
  void aServerThatCannotProveItsNameLearnsNothing(Security security, boolean trusted, String host)
      throws IOException {
    SSLContext.setDefault(trusted ? own : jdkDefault);
    try (var server = new MailServer(security);
        Sender sender = server.sender(host, "shop")) {
      assertThat(send(sender)).isEqualTo(Outcome.Kind.NOT_SENT);
      assertThat(server.inTheClear).allMatch(line -> line.matches("EHLO .*|STARTTLS"));
      assertThat(server.encrypted).isEmpty();
    }
  }

  @Test
  void aRefusedLoginIsTriedAgainLater() throws IOException {
    SSLContext.setDefault(own);
    try (var server = new MailServer(Security.STARTTLS);
        Sender sender = server.sender("127.0.0.1", "stranger")) {
      Outcome outcome = sender.attempt(Attempt.Verb.SEND, "ann@example.com", MAIL);
      assertThat(outcome.kind()).isEqualTo(Outcome.Kind.NOT_SENT);
      assertThat(outcome.text()).contains("535");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 127.0.0.1, DONE", "false, 127.0.0.1, NOT_SENT", "true, localhost, NOT_SENT"})
  void aCertificateThatIsRefusedMeansThatNoRequestLeft(
      boolean trusted, String host, Outcome.Kind expected) throws IOException {
    SSLContext.setDefault(trusted ? own : jdkDefault);
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(own));
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(204, -1);
        });
    server.start();
    var url = URI.create("https://" + host + ":" + server.getAddress().getPort());
    try (var sender = new Sender(ConnectorConfig.Http.of(url))) {
      assertThat(send(sender)).isEqualTo(expected);
    } finally {
      server.stop(0);
    }
  }

  private static Outcome.Kind send(Sender sender) {
    return sender.attempt(Attempt.Verb.SEND, "ann@example.com", MAIL).kind();
  }

  /** Offers a login also before encryption, as a careless server does, and notes what it hears. */
  private static final class MailServer implements AutoCloseable {
    static final String LOGIN =
        "AUTH PLAIN " + Base64.getEncoder().encodeToString("shop\0shop\0s3".getBytes(US_ASCII));

    final List<String> inTheClear = new CopyOnWriteArrayList<>();
    final List<String> encrypted = new CopyOnWriteArrayList<>();
    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final Security security;

    MailServer(Security security) throws IOException {
      this.security = security;
      Thread.ofVirtual().start(this::serve);
    }

    Sender sender(String host, String user) {
      return new Sender(
          new ConnectorConfig.Smtp(
              host, listener.getLocalPort(), "shop@example.com", security, user, "SECRET", null));
    }

    private void serve() {
      while (!listener.isClosed()) {
        try (Socket socket = listener.accept()) {
          converse(security == Security.TLS ? encrypt(socket) : socket, "220 Hello\r\n");
        } catch (IOException _) {
          // The test has ended, or the sender has hung up.
        }
      }
    }

    private static Socket encrypt(Socket plain) throws IOException {
      return own.getSocketFactory().createSocket(plain, null, true);
    }

    private void converse(Socket socket, String greeting) throws IOException {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      socket.getOutputStream().write(greeting.getBytes(US_ASCII));
      boolean inData = false;
      for (String line; (line = in.readLine()) != null; ) {
        (socket instanceof SSLSocket ? encrypted : inTheClear).add(line);
        if (!inData || line.equals(".")) {
          inData = line.equals("DATA");
          socket.getOutputStream().write((answer(line) + "\r\n").getBytes(US_ASCII));
        }
        if (line.equals("STARTTLS")) {
          converse(encrypt(socket), "");
          return;
        }
      }
    }

    private static String answer(String line) {
      return switch (line.split(" ", 2)[0]) {
        case "EHLO" -> "250-Hello\r\n250-STARTTLS\r\n250 AUTH PLAIN";
        case "STARTTLS" -> "220 Go on";
        case "AUTH" -> line.equals(LOGIN) ? "235 Welcome" : "535 Wrong password";
        case "DATA" -> "354 Go on";
        default -> "250 OK";
      };
    }

    @Override
    public void close() throws IOException {
      listener.close();
    }
  }
}
