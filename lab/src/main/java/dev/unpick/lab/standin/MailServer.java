package dev.unpick.lab.standin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.sdk.Mail;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.internet.MimeMessage;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An SMTP server on loopback that delivers to a log. Like a real one it never deduplicates, and it
 * knows no recipient under {@code .invalid}. It speaks the protocol itself so that it can hang up
 * between taking a mail and saying so.
 */
final class MailServer implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final Pattern KEY = Pattern.compile("<([^@>]+)@");

  private final ServerSocket listener;
  private final Quirks quirks;
  private final Consumer<Received> log;
  private final Session session = Session.getInstance(new Properties());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong mails = new AtomicLong();

  MailServer(InetAddress address, int port, Quirks quirks, Consumer<Received> log)
      throws IOException {
    this.listener = new ServerSocket(port, BACKLOG, address);
    this.quirks = quirks;
    this.log = log;
    threads.execute(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = listener.accept();
        threads.execute(() -> converse(socket));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void converse(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var conversation = new Conversation(socket);
      String reply = "220 stand-in ready";
      while (reply != null) {
        conversation.say(reply);
        reply = conversation.answer();
      }
    } catch (IOException | MessagingException _) {
      // The sender went away, or sent no mail. Nothing unfinished is delivered.
    }
  }

  private final class Conversation {
    private final Socket socket;
    private final BufferedReader in;
    private String recipient = "";

    Conversation(Socket socket) throws IOException {
      this.socket = socket;
      this.in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    void say(String reply) throws IOException {
      socket.getOutputStream().write((reply + "\r\n").getBytes(ISO_8859_1));
    }

    private String line() throws IOException {
      String line = in.readLine();
      if (line == null) {
        throw new EOFException();
      }
      return line;
    }

    /** Reads one command, and returns the reply, or null to hang up. */
    @Nullable String answer() throws IOException, MessagingException {
      String line = line();
      return switch (line.substring(0, Math.min(4, line.length())).toUpperCase(Locale.ROOT)) {
        case "EHLO", "HELO", "MAIL", "NOOP", "RSET" -> "250 OK";
        case "RCPT" -> {
          recipient = line.substring(line.indexOf('<') + 1).replace(">", "");
          yield recipient.endsWith(".invalid") ? "550 No such user" : "250 OK";
        }
        case "DATA" -> take();
        case "QUIT" -> null;
        default -> "502 Not implemented";
      };
    }

    private @Nullable String take() throws IOException, MessagingException {
      say("354 Go on");
      var text = new StringBuilder();
      for (String line = line(); !line.equals("."); line = line()) {
        text.append(line, line.startsWith(".") ? 1 : 0, line.length()).append("\r\n");
      }
      long number = mails.getAndIncrement();
      if (quirks.isBusy(number)) {
        return "451 Try again later";
      }
      var mail =
          new MimeMessage(session, new ByteArrayInputStream(text.toString().getBytes(ISO_8859_1)));
      log.accept(
          new Received(
              System.currentTimeMillis() * 1000,
              Attempt.Verb.SEND,
              header(mail, "Unpick-Kind"),
              String.join("", keys(header(mail, "Message-ID"))),
              recipient,
              Json.write(
                  new Mail(
                      Objects.requireNonNullElse(mail.getSubject(), ""),
                      String.valueOf(mail.getContent()))),
              keys(header(mail, "References"))));
      return quirks.losesReply(number) ? null : "250 Taken";
    }
  }

  private static String header(MimeMessage mail, String name) throws MessagingException {
    return Objects.requireNonNullElse(mail.getHeader(name, " "), "");
  }

  private static List<String> keys(String messageIds) {
    return KEY.matcher(messageIds).results().map(match -> match.group(1)).toList();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
