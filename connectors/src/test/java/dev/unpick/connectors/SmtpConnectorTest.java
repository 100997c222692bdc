package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.icegreen.greenmail.junit5.GreenMailExtension;
import com.icegreen.greenmail.util.ServerSetupTest;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.Mail;
import dev.unpick.testsupport.KnownBug;
import dev.unpick.testsupport.Ports;
import jakarta.mail.internet.MimeMessage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmtpConnectorTest {
  private static final long SECOND = 1_000_000;
  private static final Mail MAIL = new Mail("Your invoice", "It is 10.");

  @RegisterExtension
  static final GreenMailExtension SERVER =
      new GreenMailExtension(ServerSetupTest.SMTP.dynamicPort());

  private static Sender to(int port) {
    return new Sender(ConnectorConfig.Smtp.of("127.0.0.1", port, "Shop <shop@example.com>"));
  }

  private static Outcome.Kind send(Sender sender) {
    return sender.attempt(Attempt.Verb.SEND, "ann@example.com", MAIL).kind();
  }

  @Test
  void usersTextStaysText() throws Exception {
    var mail = new Mail("Grüße\r\nBcc: eve@example.com", "£10\r\n.\r\nRCPT TO:<eve@example.com>");
    try (Sender sender = to(SERVER.getSmtp().getPort())) {
      assertThat(sender.attempt(Attempt.Verb.SEND, "ann@example.com", mail, "k0").kind())
          .isEqualTo(Outcome.Kind.DONE);
    }

    assertThat(SERVER.getReceivedMessages()).hasSize(1);
    MimeMessage received = SERVER.getReceivedMessages()[0];
    assertThat(received.getSubject()).isEqualTo("Grüße Bcc: eve@example.com");
    assertThat(received.getHeader("Bcc")).isNull();
    assertThat(received.getContent().toString().strip()).isEqualTo(mail.body());
    assertThat(received.getMessageID()).isEqualTo("<k1@example.com>");
    assertThat(received.getHeader("References")).containsExactly("<k0@example.com>");
  }

  @Test
  void aSubjectIsNeverTakenForAnEncodedOne_norSentAsOneOverlongLine() throws Exception {
    List<String> subjects =
        List.of(
            "Re: =?UTF-8?B?UGFpZA==?= again",
            "x".repeat(1500),
            "a" + " ".repeat(800) + "x".repeat(800),
            "😀".repeat(30) + "=?",
            "  indented ");
    try (Sender sender = to(SERVER.getSmtp().getPort())) {
      for (String subject : subjects) {
        sender.attempt(Attempt.Verb.SEND, "ann@example.com", new Mail(subject, "Hello"));
      }
    }

    for (int index = 0; index < subjects.size(); index++) {
      MimeMessage received = SERVER.getReceivedMessages()[index];
      assertThat(received.getSubject()).isEqualTo(subjects.get(index));
      assertThat(received.getHeader("Subject")[0].lines())
          .allMatch(line -> ("Subject: " + line).length() <= 76);
    }
  }

  @Test
  void anEncodedBodyHasTheLineEndsOfMail() throws Exception {
    try (Sender sender = to(SERVER.getSmtp().getPort())) {
      sender.attempt(Attempt.Verb.SEND, "ann@example.com", new Mail("Hi", "Привет\nмир\rмир\r\n"));
    }
    assertThat(SERVER.getReceivedMessages()[0].getContent()).isEqualTo("Привет\r\nмир\r\nмир\r\n");
  }

  @Test
  void namesNeedNotBeAscii() throws Exception {
    int port = SERVER.getSmtp().getPort();
    try (var sender =
        new Sender(ConnectorConfig.Smtp.of("127.0.0.1", port, "Müller <shop@example.com>"))) {
      sender.attempt(Attempt.Verb.SEND, "Jörg <j@example.com>", MAIL);
    }
    MimeMessage received = SERVER.getReceivedMessages()[0];
    assertThat(received.getHeader("From"))
        .containsExactly("=?UTF-8?Q?M=C3=BCller?= <shop@example.com>");
    assertThat(received.getHeader("To")).containsExactly("=?UTF-8?Q?J=C3=B6rg?= <j@example.com>");
  }

  @Test
  void onlyAnAddressThatNeedsItUsesSmtpUtf8_andOnlyIfOffered() throws IOException {
    try (var modern = new Scripted("EHLO", "250-Hello\r\n250 SMTPUTF8", Integer.MAX_VALUE);
        var old = new Scripted("none", "", Integer.MAX_VALUE);
        Sender toModern = to(modern.listener.getLocalPort());
        Sender toOld = to(old.listener.getLocalPort())) {
      toModern.attempt(Attempt.Verb.SEND, "jörg@faß.example", MAIL);
      send(toModern);
      assertThat(modern.heard)
          .containsSubsequence(
              "MAIL FROM:<shop@example.com> SMTPUTF8",
              "RCPT TO:<jörg@faß.example>",
              "To: jörg@faß.example",
              "MAIL FROM:<shop@example.com>");

      assertThat(toOld.attempt(Attempt.Verb.SEND, "jörg@faß.example", MAIL))
          .isEqualTo(Outcome.refused("The address is not ASCII, and the server lacks SMTPUTF8"));
      assertThat(old.heard).noneMatch(line -> line.startsWith("MAIL"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "ann",
        "ann@example.com, eve@example.com",
        "Ann <ann@example.com> eve@example.com",
        "<@relay.example:ann@example.com>",
        "<a\\>\\ NOTIFY=NEVER@example.com>",
        "all:ann@example.com,eve@example.com;",
        "\"a\r\n RCPT TO:<eve@example.com>\"@example.com"
      })
  void anythingButOneAddressIsRefused(String reference) {
    try (Sender sender = to(SERVER.getSmtp().getPort())) {
      Outcome outcome = sender.attempt(Attempt.Verb.SEND, reference, MAIL);
      assertThat(outcome.kind()).isEqualTo(Outcome.Kind.REFUSED);
      assertThat(outcome.text()).startsWith("Not a mail address");
    }
    assertThat(SERVER.getReceivedMessages()).isEmpty();
  }

  @Test
  void nothingLeavesWithoutAServerOrEncryptionOrTime() throws IOException {
    int port = SERVER.getSmtp().getPort();
    var needsTls =
        new ConnectorConfig.Smtp(
            "127.0.0.1",
            port,
            "shop@example.com",
            ConnectorConfig.Security.STARTTLS,
            null,
            null,
            1);
    try (Sender down = to(Ports.reserve());
        Sender plain = new Sender(needsTls);
        Sender late = to(port).late()) {
      assertThat(new Outcome.Kind[] {send(down), send(plain), send(late)})
          .containsExactly(Outcome.Kind.NOT_SENT, Outcome.Kind.NOT_SENT, Outcome.Kind.NOT_STARTED);
    }
    assertThat(SERVER.getReceivedMessages()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "MAIL, hang up, NOT_SENT",
    "MAIL, 530 Log in first, NOT_SENT",
    "RCPT, 450 Greylisted, NOT_SENT",
    "RCPT, 550 No such user, REFUSED",
    "RCPT, 550 5.1.1 <sender@example.com>: Recipient address rejected: User unknown, REFUSED",
    "RCPT, 550 <relay@example.com> is unknown, REFUSED",
    "RCPT, 552 5.2.2 Over quota, REFUSED",
    "RCPT, 550 5.1.8 <shop@example.com>: Sender address rejected: Domain not found, NOT_SENT",
    "RCPT, 550 5.1.0 <shop@example.com>: Sender address rejected: User unknown, NOT_SENT",
    "RCPT, 553 5.7.1 <shop@example.com>: Sender address rejected: not logged in, NOT_SENT",
    "RCPT, 554 5.7.1 <ann@example.com>: Relay access denied, NOT_SENT",
    "RCPT, 554 5.7.1 <ann@example.com>: Recipient address rejected: Access denied, NOT_SENT",
    "RCPT, 504 5.5.2 <shop>: Helo command rejected: need fully-qualified hostname, NOT_SENT",
    "RCPT, 550 Sender verify failed, NOT_SENT",
    "RCPT, 550 relay not permitted, NOT_SENT",
    "DATA, 554 5.7.1 <shop@example.com>: Sender address rejected: Access denied, NOT_SENT",
    "., 550 5.4.5 User limit exceeded, NOT_SENT",
    "DATA, 550 Daily user sending quota exceeded, NOT_SENT",
    "., 550 5.1.7 Bad return path, NOT_SENT",
    "., 554 5.7.1 Message rejected as spam, REFUSED",
    "RCPT, 553 that domain is not in my list of allowed rcpthosts (#5.7.1), NOT_SENT",
    "RCPT, 550 AUTH required, NOT_SENT",
    "RCPT, 535 Bad credentials, NOT_SENT",
    "., 534 5.7.9 Please log in with your web browser, NOT_SENT",
    "., 554 5.7.1 Client blocked by a block list, NOT_SENT",
    "., 552 5.3.4 Too big, REFUSED",
    "RCPT, 251 Will forward, DONE",
    "RCPT, 252 Will try, DONE",
    "RCPT, 421 Closing, NOT_SENT",
    "RCPT, 452 Out of space, NOT_SENT",
    "RCPT, 530 Log in first, NOT_SENT",
    "RCPT, 552 Mailbox full, REFUSED",
    "DATA, hang up, NOT_SENT",
    "DATA, 250 Not what was asked, NOT_SENT",
    "DATA, 554 Against policy, REFUSED",
    "., 251 Taken, DONE",
    "., 421 Closing, NOT_SENT",
    "., 451 Try later, NOT_SENT",
    "., 554 Spam, REFUSED",
    "., hang up, UNKNOWN",
    "., garbage, UNKNOWN",
  })
  void onlySilenceAfterTheDotIsUnknown(String command, String reply, Outcome.Kind expected)
      throws IOException {
    try (var server = new Scripted(command, reply, Integer.MAX_VALUE);
        Sender sender = to(server.listener.getLocalPort())) {
      assertThat(send(sender)).isEqualTo(expected);
      assertThat(server.connections).hasValue(1);
    }
  }

  @Test
  void aConnectionIsReusedAndReplacedOnceTheServerHasClosedIt() throws IOException {
    try (var server = new Scripted("none", "", 3);
        Sender sender = to(server.listener.getLocalPort())) {
      for (int mail = 0; mail < 5; mail++) {
        assertThat(send(sender)).isEqualTo(Outcome.Kind.DONE);
      }
      assertThat(server.connections).hasValue(2);
      assertThat(server.mails).hasValue(5);
    }
  }

  @Test
  void aMailIsNotSentAgainBecauseItsConnectionsNextUserFailed() {
    Attempt timely = Sender.of(Attempt.Verb.SEND, "ann@example.com", MAIL, 1);
    Attempt late = Sender.of(Attempt.Verb.SEND, "bob@example.com", MAIL, -1);
    var config = ConnectorConfig.Smtp.of("127.0.0.1", SERVER.getSmtp().getPort(), "a@example.com");
    var handedBack = new AtomicInteger();
    try (var connector =
        new SmtpConnector(config, null, Attempt::notAfterMicros) {
          @Override
          void handBack(Connection connection) {
            super.handBack(connection);
            if (handedBack.incrementAndGet() == 2) {
              assertThat(carryOut(late, () -> true).kind()).isEqualTo(Outcome.Kind.NOT_SENT);
            }
          }
        }) {
      connector.carryOut(timely, () -> true);
      connector.carryOut(timely, () -> true);
    }

    assertThat(SERVER.getReceivedMessages()).hasSize(2);
  }

  @Test
  void aLoginIsUsedOrNothingIsSent() throws IOException {
    SERVER.setUser("shop@example.com", "shop", "s3");
    try (var server = new Scripted("none", "", Integer.MAX_VALUE);
        Sender offered = loggingIn(SERVER.getSmtp().getPort());
        Sender notOffered = loggingIn(server.listener.getLocalPort())) {
      assertThat(send(offered)).isEqualTo(Outcome.Kind.DONE);
      assertThat(List.of(send(notOffered), send(notOffered))).containsOnly(Outcome.Kind.NOT_SENT);
      assertThat(server.heard).noneMatch(line -> line.startsWith("MAIL"));
    }
  }

  private static Sender loggingIn(int port) {
    return new Sender(
        new ConnectorConfig.Smtp(
            "127.0.0.1", port, "shop@example.com", null, "shop", "SECRET", null));
  }

  @Test
  void aFailureNamesItsCause() throws IOException {
    try (Sender sender = to(Ports.reserve())) {
      assertThat(sender.attempt(Attempt.Verb.SEND, "ann@example.com", MAIL).text())
          .contains("Connection refused");
    }
  }

  @Test
  void aSlowGreetingCostsOneAttempt_notEveryOne() throws IOException {
    try (var server = new Scripted("none", "", Integer.MAX_VALUE);
        SmtpConnector connector = server.connector(_ -> server.connections.get() * SECOND * 12)) {
      assertThat(connector.carryOut(due(10), () -> true).kind()).isEqualTo(Outcome.Kind.NOT_SENT);
      assertThat(connector.carryOut(due(22), () -> true).kind()).isEqualTo(Outcome.Kind.DONE);
    }
  }

  @Test
  void aMailIsNotFinishedOnceTheOutboxHasGivenUpOnIt() throws IOException {
    try (var server = new Scripted("none", "", Integer.MAX_VALUE);
        SmtpConnector connector =
            server.connector(heard -> heard.contains("DATA") ? 71 * SECOND : 0)) {
      assertThat(connector.carryOut(due(10), () -> true).kind()).isEqualTo(Outcome.Kind.NOT_SENT);
      assertThat(server.mails).hasValue(0);
    }
  }

  @Test
  void aMailIsNotFinishedOnceItsSenderHasLostTheLead() throws IOException {
    try (var server = new Scripted("none", "", Integer.MAX_VALUE);
        SmtpConnector connector = server.connector(_ -> 0)) {
      assertThat(connector.carryOut(due(10), () -> !server.heard.contains("DATA")).kind())
          .isEqualTo(Outcome.Kind.NOT_SENT);
      assertThat(server.mails).hasValue(0);
    }
  }

  @Test
  void aMailIsNotFinishedIfItsSenderLosesTheLeadJustAfterItsLastCheck() throws IOException {
    try (var server = new Scripted("none", "", Integer.MAX_VALUE);
        SmtpConnector connector = server.connector(_ -> 0)) {
      var leads = new AtomicBoolean(true);
      Outcome outcome = connector.carryOut(due(10), () -> leads.getAndSet(false));

      assertThat(leads).isFalse();
      assertThat(outcome.kind()).isEqualTo(Outcome.Kind.DONE);
      KnownBug.stillBreaks(() -> assertThat(server.mails).hasValue(0));
    }
  }

  @Test
  void aConnectionThatAFirewallMayHaveForgottenIsNotTried() throws IOException {
    var now = new AtomicLong();
    try (var server = new Scripted("none", "", Integer.MAX_VALUE);
        SmtpConnector connector = server.connector(_ -> now.get())) {
      connector.carryOut(due(10), () -> true);
      now.set(590 * SECOND);
      assertThat(connector.carryOut(due(600), () -> true).kind()).isEqualTo(Outcome.Kind.DONE);
      assertThat(server.connections).hasValue(2);
    }
  }

  private static Attempt due(int second) {
    return Sender.of(Attempt.Verb.SEND, "ann@example.com", MAIL, second * SECOND);
  }

  /** Says yes to all but one command. */
  private static final class Scripted implements AutoCloseable {
    final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    final AtomicInteger connections = new AtomicInteger();
    final AtomicInteger mails = new AtomicInteger();
    final List<String> heard = new CopyOnWriteArrayList<>();

    Scripted(String command, String reply, int mailsPerConnection) throws IOException {
      Thread.ofVirtual()
          .start(
              () -> {
                while (!listener.isClosed()) {
                  try (Socket socket = listener.accept()) {
                    connections.incrementAndGet();
                    converse(socket, command, reply, mailsPerConnection);
                  } catch (IOException _) {
                    // The test has ended, or the sender has hung up.
                  }
                }
              });
    }

    /** A connector whose time follows from what this server has heard. */
    SmtpConnector connector(ToLongFunction<List<String>> now) {
      return new SmtpConnector(
          ConnectorConfig.Smtp.of("127.0.0.1", listener.getLocalPort(), "a@example.com"),
          null,
          attempt -> attempt.notAfterMicros() - now.applyAsLong(heard));
    }

    private void converse(Socket socket, String command, String reply, int limit)
        throws IOException {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String answer = "220 Hello";
      for (int taken = 0; !answer.equals("hang up"); ) {
        socket.getOutputStream().write((answer + "\r\n").getBytes(UTF_8));
        if (answer.startsWith("421")) {
          in.transferTo(Writer.nullWriter());
          return;
        }
        String line = taken == limit ? null : in.readLine();
        while (answer.startsWith("354") && line != null && !line.equals(".")) {
          heard.add(line);
          line = in.readLine();
        }
        if (line == null) {
          return;
        }
        heard.add(line);
        if (line.equals(".")) {
          taken++;
          mails.incrementAndGet();
        }
        answer = line.startsWith(command) ? reply : line.equals("DATA") ? "354 Go on" : "250 OK";
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
    }
  }
}
