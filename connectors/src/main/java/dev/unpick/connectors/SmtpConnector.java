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
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.eclipse.angus.mail.smtp.SMTPTransport;
import org.jspecify.annotations.Nullable;

/**
 * Sends mail over reused connections. A server may deliver a message only once it has the final
 * dot, so a failure before the dot is certain, and silence after it is an unknown outcome.
 */
class SmtpConnector implements Connector {
  private static final int MAX_CONNECTIONS = 16;

  /** A firewall may forget an idle connection without a word, and trying it costs a timeout. */
  private static final long MAX_IDLE_MICROS = 30_000_000;

  /** How far a mail has come. */
  private enum Stage {
    CONNECTING,
    NAMING_SENDER,
    NAMING_RECIPIENT,
    SENDING,
    DOT_SENT
  }

  private final ConnectorConfig.Smtp config;
  private final @Nullable String password;
  private final ToLongFunction<Attempt> microsLeft;
  private final InternetAddress from;
  private final Session ascii;

  /** The library asks for SMTPUTF8 on all of a session's mail, which only some mail should risk. */
  private final Session international;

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
    this.ascii = Session.getInstance(settings);
    var withUtf8 = (Properties) settings.clone();
    withUtf8.put("mail.mime.allowutf8", true);
    this.international = Session.getInstance(withUtf8);
  }

  @Override
  public int concurrency() {
    return MAX_CONNECTIONS;
  }

  @Override
  public Outcome carryOut(Attempt attempt, BooleanSupplier leads) {
    if (attempt.verb() != Attempt.Verb.SEND) {
      return Outcome.notSent("Mail cannot be voided or looked up", 0);
    }
    InternetAddress to = Mails.address(attempt.reference()).orElse(null);
    if (to == null) {
      return Outcome.refused("Not a mail address: " + attempt.reference());
    }
    Session session = Mails.isAscii(to.getAddress()) ? ascii : international;
    MimeMessage message;
    try {
      message = Mails.compose(session, from, to, attempt);
    } catch (MessagingException | IllegalArgumentException e) {
      return Outcome.refused("Not a mail: " + e.getMessage());
    }
    Connection reused = session.equals(ascii) ? takeIdle(attempt) : null;
    Connection connection = reused == null ? new Connection(session) : reused;
    Outcome outcome = connection.send(attempt, leads, message, to);
    // Servers close idle connections. That is no news about this mail, so it gets a fresh one.
    if (reused != null
        && outcome.kind() == Outcome.Kind.NOT_SENT
        && reused.stage == Stage.NAMING_SENDER
        && microsLeft.applyAsLong(attempt) >= 0) {
      connection = new Connection(session);
      outcome = connection.send(attempt, leads, message, to);
    }
    // This comes last: from here on the connection, and all it has noted, is another thread's.
    if (connection.open && session.equals(ascii)) {
      handBack(connection);
    } else {
      connection.hangUp();
    }
    return outcome;
  }

  private @Nullable Connection takeIdle(Attempt attempt) {
    Connection connection;
    while ((connection = idle.pollFirst()) != null
        && now(attempt) - connection.usedMicros > MAX_IDLE_MICROS) {
      connection.hangUp();
    }
    return connection;
  }

  private long now(Attempt attempt) {
    return attempt.notAfterMicros() - microsLeft.applyAsLong(attempt);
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
    private final ReplyLimit limit;
    private boolean open;
    private long usedMicros;
    private Stage stage = Stage.CONNECTING;
    private BooleanSupplier isGivenUp = () -> false;

    Connection(Session session) {
      this(session, new ReplyLimit(config.timeout()));
    }

    private Connection(Session session, ReplyLimit limit) {
      super(limit.appliedTo(session), new URLName("smtp", null, -1, null, null, null));
      this.limit = limit;
    }

    Outcome send(Attempt attempt, BooleanSupplier leads, MimeMessage message, InternetAddress to) {
      stage = Stage.CONNECTING;
      limit.beginMail();
      isGivenUp =
          () ->
              !leads.getAsBoolean()
                  || microsLeft.applyAsLong(attempt) < -Attempt.MAX_DURATION_MICROS;
      try {
        if (!open) {
          connect(config.host(), config.port(), config.username(), password);
          open = true;
          // The library would go on without the login, and a refusal to relay is for good.
          if (password != null && !supportsExtension("AUTH") && !supportsExtension("AUTH=LOGIN")) {
            hangUp();
            return Outcome.notSent("A username is set, but the server offers no login", 0);
          }
        }
        if (microsLeft.applyAsLong(attempt) < 0) {
          // The connection stays, or a server that greets slowly would never get a mail.
          return Outcome.notSent("Its deadline passed while connecting", 0);
        }
        if (!Mails.isAscii(to.getAddress()) && !supportsExtension("SMTPUTF8")) {
          return Outcome.refused("The address is not ASCII, and the server lacks SMTPUTF8");
        }
        stage = Stage.NAMING_SENDER;
        sendMessage(message, new Address[] {to});
        return Outcome.done("");
      } catch (MessagingException | IllegalStateException e) {
        hangUp();
        return judge(e);
      } finally {
        usedMicros = now(attempt);
      }
    }

    /** Any negative reply ends the mail, so if the last reply is one, it is this mail's. */
    private Outcome judge(Exception failure) {
      int code = getLastReturnCode();
      if (code / 100 != 4 && code / 100 != 5) {
        Throwable cause = failure.getCause();
        String words = failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage());
        return stage == Stage.DOT_SENT
            ? Outcome.unknown("The whole mail was sent, and no reply came: " + words)
            : Outcome.notSent(words, 0);
      }
      String reason = getLastServerResponse();
      boolean isAboutThisMail =
          switch (stage) {
            case CONNECTING, NAMING_SENDER -> false;
            case NAMING_RECIPIENT -> SmtpRefusals.isAboutRecipient(code, Reasons.oneLine(reason));
            case SENDING, DOT_SENT -> SmtpRefusals.isAboutMessage(code, Reasons.oneLine(reason));
          };
      return code / 100 == 5 && isAboutThisMail
          ? Outcome.refused(reason)
          : Outcome.notSent(reason, 0);
    }

    @Override
    protected void mailFrom() throws MessagingException {
      super.mailFrom();
      stage = Stage.NAMING_RECIPIENT;
    }

    @Override
    protected void rcptTo() throws MessagingException {
      super.rcptTo();
      stage = Stage.SENDING;
    }

    @Override
    protected synchronized void finishData() throws IOException, MessagingException {
      if (isGivenUp.getAsBoolean()) {
        // A person may have been asked by now, and may have sent it again or dropped it.
        throw new IOException("The server took too long, or its sender lost the lead");
      }
      stage = Stage.DOT_SENT;
      super.finishData();
    }

    /** RFC 5321 has a client go by a code's first digit. The library insists on 250. */
    @Override
    protected int readServerResponse() throws MessagingException {
      limit.beginWait();
      int code = super.readServerResponse();
      limit.beginWait(); // A TLS handshake may follow.
      return stage != Stage.CONNECTING && code / 100 == 2 ? 250 : code;
    }

    /** We hang up after a failure. The library's RSET could fail too, and hide the real reply. */
    @Override
    public synchronized void issueCommand(String command, int expected) throws MessagingException {
      if (!command.equals("RSET")) {
        super.issueCommand(command, expected);
      }
    }

    /** The library's own check costs a round trip a mail, and a dead link shows at once anyway. */
    @Override
    public synchronized boolean isConnected() {
      return open;
    }

    void hangUp() {
      open = false;
      try {
        close();
      } catch (MessagingException _) {
        // The socket is closed either way, and the mail's outcome is already known.
      }
    }
  }
}
