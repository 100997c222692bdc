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
import jakarta.mail.util.StreamProvider;
import java.io.UnsupportedEncodingException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Turns attempts into mail, so that nothing a user typed can become a header or a command. */
final class Mails {
  private static final Pattern BREAKS = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]+");
  private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

  /** The library also takes routes and bare backslashes, by which a ">" could end the path. */
  private static final Pattern MAILBOX = Pattern.compile("(\".*\"|[^\"\\\\@]+)@[^\"\\\\@<>]+");

  /** The library drops what follows the closing bracket. */
  private static final Pattern SECOND_ADDRESS = Pattern.compile(">[^\"(]*@");

  /** What a header cannot hold, what a reader would decode or trim, or what may not fold. */
  private static final Pattern UNFIT = Pattern.compile("[^ -~]|=\\?|^ | $|[^ ]{450}| {450}");

  /** With these, "Subject: " and one encoded word fit the 76 characters of RFC 2047. */
  private static final int WORD_BYTES = 39;

  static {
    // Unless its class is named, the library searches every jar for it, several times for each
    // mail.
    System.setProperty(
        StreamProvider.class.getName(), StreamProvider.provider().getClass().getName());
  }

  private Mails() {}

  /** The one mailbox that a text names, unless it is anything else. */
  static Optional<InternetAddress> address(String text) {
    if (!UTF_8.newEncoder().canEncode(text)
        || BREAKS.matcher(text).find()
        || SECOND_ADDRESS.matcher(text).find()) {
      return Optional.empty();
    }
    try {
      var address = new InternetAddress(text, true);
      if (!isAscii(text)) {
        // The parser takes a name to be encoded already.
        address.setPersonal(address.getPersonal(), "UTF-8");
      }
      return Optional.of(address)
          .filter(_ -> !address.isGroup() && MAILBOX.matcher(address.getAddress()).matches());
    } catch (AddressException | UnsupportedEncodingException _) {
      return Optional.empty();
    }
  }

  static boolean isAscii(String text) {
    return text.chars().allMatch(character -> character < 128);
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
    message.setHeader("Subject", subject(BREAKS.matcher(mail.subject()).replaceAll(" ")));
    // The library mends line ends on the wire, which is too late for a body in base64.
    message.setText(LINE_END.matcher(mail.body()).replaceAll("\r\n"), "UTF-8");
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

  /** The library encodes only text that is not ASCII, and leaves no room for the header's name. */
  private static String subject(String text) {
    if (!UNFIT.matcher(text).find()) {
      return MimeUtility.fold("Subject: ".length(), text);
    }
    var words = new StringJoiner("\r\n ");
    CharsetEncoder encoder = UTF_8.newEncoder().onMalformedInput(CodingErrorAction.REPLACE);
    for (CharBuffer rest = CharBuffer.wrap(text); rest.hasRemaining(); ) {
      var word = ByteBuffer.allocate(WORD_BYTES);
      encoder.encode(rest, word, true);
      byte[] bytes = Arrays.copyOf(word.array(), word.position());
      words.add("=?UTF-8?B?" + Base64.getEncoder().encodeToString(bytes) + "?=");
    }
    return words.toString();
  }
}
