package dev.unpick.connectors;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.sdk.Mail;
import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.internet.AddressException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import jakarta.mail.internet.MimeUtility;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Turns attempts into mail, so that nothing a user typed can become a header or a command. */
final class Mails {
  private static final Pattern PRINTABLE = Pattern.compile("[ -~]+");
  private static final Pattern BREAKS = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]+");

  private Mails() {}

  /** The one mailbox that a text names, unless it is anything else. */
  static Optional<InternetAddress> address(String text) {
    try {
      return Optional.of(new InternetAddress(text, true))
          .filter(address -> PRINTABLE.matcher(text).matches() && !address.isGroup());
    } catch (AddressException _) {
      return Optional.empty();
    }
  }

  /**
   * The Message-ID holds the attempt's key, and a correction refers to the mail that it corrects.
   */
  static MimeMessage compose(
      Session session, InternetAddress from, InternetAddress to, Attempt attempt)
      throws MessagingException {
    Mail mail = Json.read(attempt.payload(), Mail.class);
    String domain = from.getAddress().substring(from.getAddress().lastIndexOf('@'));
    var message =
        new MimeMessage(session) {
          @Override
          protected void updateMessageID() throws MessagingException {
            setHeader("Message-ID", "<" + attempt.key() + domain + ">");
          }
        };
    message.setFrom(from);
    message.setRecipient(Message.RecipientType.TO, to);
    message.setSubject(BREAKS.matcher(mail.subject()).replaceAll(" "), "UTF-8");
    message.setText(mail.body(), "UTF-8");
    message.setHeader("Unpick-Kind", attempt.kind());
    if (!attempt.amends().isEmpty()) {
      String ids =
          attempt.amends().stream()
              .map(key -> "<" + key + domain + ">")
              .collect(Collectors.joining(" "));
      message.setHeader("References", MimeUtility.fold("References: ".length(), ids));
    }
    message.saveChanges();
    return message;
  }
}
