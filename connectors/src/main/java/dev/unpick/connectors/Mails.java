package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Turns attempts into mail, so that nothing a user typed can become a header or a command. */
final class Mails {
  private static final Pattern PRINTABLE = Pattern.compile("[ -~]+");
  private static final Pattern BREAKS = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]+");

  /** What a reader would decode, or what cannot be folded into SMTP's lines of 998 characters. */
  private static final Pattern UNFIT = Pattern.compile("=\\?|[^ ]{900}| {900}");

  /** At four bytes each, these fit the 75 characters of an encoded word. */
  private static final Pattern WORD = Pattern.compile("(?s).{1,11}");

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
    setSubject(message, BREAKS.matcher(mail.subject()).replaceAll(" "));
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

  /** The library encodes only text that is not ASCII. */
  private static void setSubject(MimeMessage message, String subject) throws MessagingException {
    if (!UNFIT.matcher(subject).find()) {
      message.setSubject(subject, "UTF-8");
      return;
    }
    message.setHeader(
        "Subject",
        WORD.matcher(subject)
            .results()
            .map(word -> Base64.getEncoder().encodeToString(word.group().getBytes(UTF_8)))
            .map(encoded -> "=?UTF-8?B?" + encoded + "?=")
            .collect(Collectors.joining("\r\n ")));
  }
}
