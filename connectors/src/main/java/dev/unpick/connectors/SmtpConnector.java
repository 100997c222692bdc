package dev.unpick.connectors;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import jakarta.mail.Address;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.URLName;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.util.Deque;
import java.util.Properties;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.ToLongFunction;
import org.eclipse.angus.mail.smtp.SMTPAddressFailedException;
import org.eclipse.angus.mail.smtp.SMTPSendFailedException;
import org.eclipse.angus.mail.smtp.SMTPTransport;
import org.jspecify.annotations.Nullable;

/**
 * Sends mail over reused connections. A server may deliver a message only once it has the final
 * dot, so a failure before the dot is certain, and silence after it is an unknown outcome.
 */
class SmtpConnector implements Connector {
  private static final int MAX_CONNECTIONS = 16;

  private final ConnectorConfig.Smtp config;
  private final @Nullable String password;
  private final ToLongFunction<Attempt> microsLeft;
  private final InternetAddress from;
  private final Session session;
  private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();

  SmtpConnector(
      ConnectorConfig.Smtp config, @Nullable String password, ToLongFunction<Attempt> microsLeft) {
    this.config = config;
    this.password = password;
    this.microsLeft = microsLeft;
    this.from = Mails.address(config.from()).orElseThrow();
    var settings = new Properties();
    for (String wait : new String[] {"connectiontimeout", "timeout", "writetimeout"}) {
      settings.put("mail.smtp." + wait, Long.toString(config.timeout().toMillis()));
    }
    boolean upgrades = config.security() == ConnectorConfig.Security.STARTTLS;
    settings.put("mail.smtp.starttls.enable", upgrades);
    settings.put("mail.smtp.starttls.required", upgrades);
    settings.put("mail.smtp.ssl.enable", config.security() == ConnectorConfig.Security.TLS);
    settings.put("mail.smtp.ssl.checkserveridentity", true);
    settings.put("mail.smtp.quitwait", false);
    // Otherwise the library asks DNS for this machine's name on every connection.
    settings.put("mail.smtp.localhost", from.getAddress().replaceFirst(".*@", ""));
    this.session = Session.getInstance(settings);
  }

  @Override
  public int concurrency() {
    return MAX_CONNECTIONS;
  }

  @Override
  public Outcome carryOut(Attempt attempt) {
    if (attempt.verb() != Attempt.Verb.SEND) {
      return Outcome.notSent("Mail cannot be voided or looked up", 0);
    }
    InternetAddress to = Mails.address(attempt.reference()).orElse(null);
    if (to == null) {
      return Outcome.refused(Connector.reason("Not a mail address: " + attempt.reference()));
    }
    MimeMessage message;
    try {
      message = Mails.compose(session, from, to, attempt);
    } catch (MessagingException | IllegalArgumentException e) {
      return Outcome.refused(Connector.reason("Not a mail: " + e.getMessage()));
    }
    Connection reused = idle.pollFirst();
    Connection connection = reused == null ? new Connection() : reused;
    Outcome outcome = connection.send(attempt, message, to);
    // Servers close idle connections. That is no news about this mail, so it gets a fresh one.
    if (reused != null && outcome.kind() == Outcome.Kind.NOT_SENT && !reused.greeted) {
      connection = new Connection();
      outcome = connection.send(attempt, message, to);
    }
    // This comes last: from here on the connection, and all it has noted, is another thread's.
    if (outcome.kind() == Outcome.Kind.DONE) {
      handBack(connection);
    }
    return outcome;
  }

  /** A test overrides this, to be the other thread. */
  void handBack(Connection connection) {
    idle.addFirst(connection);
  }

  @Override
  public void close() {
    for (Connection open = idle.poll(); open != null; open = idle.poll()) {
      open.hangUp();
    }
  }

  /** One connection, which notes how far its current mail has come. */
  final class Connection extends SMTPTransport {
    private boolean open;
    private boolean greeted;
    private boolean dotSent;

    Connection() {
      super(SmtpConnector.this.session, new URLName("smtp", null, -1, null, null, null));
    }

    Outcome send(Attempt attempt, MimeMessage message, InternetAddress to) {
      greeted = false;
      dotSent = false;
      try {
        if (!open) {
          connect(config.host(), config.port(), config.username(), password);
          open = true;
        }
        if (microsLeft.applyAsLong(attempt) < 0) {
          throw new MessagingException("Its deadline passed while connecting");
        }
        sendMessage(message, new Address[] {to});
        return Outcome.done("");
      } catch (MessagingException | IllegalStateException e) {
        hangUp();
        return judge(e);
      }
    }

    private Outcome judge(Exception failure) {
      Exception last =
          failure.getCause() instanceof SMTPAddressFailedException recipient ? recipient : failure;
      int code =
          switch (last) {
            case SMTPAddressFailedException recipient -> recipient.getReturnCode();
            case SMTPSendFailedException data when dotSent -> data.getReturnCode();
            default -> -1;
          };
      String reason = Connector.reason(String.valueOf(last.getMessage()));
      if (code / 100 == 5) {
        return Outcome.refused(reason);
      }
      return dotSent && code / 100 != 4
          ? Outcome.unknown("The whole mail was sent, and no reply came: " + reason)
          : Outcome.notSent(reason, 0);
    }

    @Override
    protected void mailFrom() throws MessagingException {
      super.mailFrom();
      greeted = true;
    }

    @Override
    protected synchronized void finishData() throws IOException, MessagingException {
      dotSent = true;
      super.finishData();
    }

    /** The library's own check costs a round trip a mail, and a dead link shows at once anyway. */
    @Override
    public synchronized boolean isConnected() {
      return open;
    }

    void hangUp() {
      try {
        close();
      } catch (MessagingException _) {
        // The socket is closed either way, and the mail's outcome is already known.
      }
    }
  }
}
