package dev.unpick.connectors;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a refusal of one mail from a refusal of its sender, which would hit every mail and ends
 * when the settings are mended. The command that was refused does not tell: Postfix holds back its
 * verdict on the client, the greeting and the sender until RCPT. A reply that blames neither is
 * tried again, which harms nobody.
 */
final class SmtpRefusals {
  /** The server wants a login or TLS. */
  private static final Set<Integer> LOG_IN_FIRST = Set.of(530, 534, 535, 538);

  /** The subject and detail of an enhanced status code (RFC 3463). */
  private static final Pattern STATUS = Pattern.compile("\\d{3}[ -]5\\.(\\d{1,3}\\.\\d{1,3})\\b");

  private static final Pattern RECIPIENT_STATUS = Pattern.compile("1\\.([1-46]|10)|2\\.\\d+|6\\.7");
  private static final Pattern SENDER_STATUS = Pattern.compile("1\\.[78]|7\\.([89]|1[0-4])");
  private static final Pattern MESSAGE_STATUS =
      Pattern.compile("1\\.[1-46]|2\\.\\d+|3\\.4|6\\.\\d+");

  /** The server itself, the network or the protocol, whatever words follow. */
  private static final Pattern SYSTEM_STATUS = Pattern.compile("3\\.[0-35]|[45]\\.\\d+");

  /** A recipient's address can hold any word. */
  private static final Pattern ADDRESS = Pattern.compile("\\S*@\\S*");

  private static final Pattern SENDER_WORDS =
      Pattern.compile(
          "(?i)\\b(send(er|ing)|daily|helo|ehlo|client|relay(ing)?|auth(enticat\\w+)?|log(ged)?"
              + " ?in)\\b");

  private static final Pattern MAIL_WORDS =
      Pattern.compile(
          "(?i)\\b(user|recipient|mailbox|address|account|unknown|quota"
              + "|message|content|spam|virus|size|large|policy)\\b");

  private SmtpRefusals() {}

  /** Of a 5xx reply to RCPT. A status code has to blame the recipient's address or mailbox. */
  static boolean isAboutRecipient(int code, String reply) {
    Matcher status = STATUS.matcher(reply);
    return status.lookingAt()
        ? RECIPIENT_STATUS.matcher(status.group(1)).matches()
        : isAboutMessage(code, reply);
  }

  /** Of a 5xx reply to DATA or to the final dot. */
  static boolean isAboutMessage(int code, String reply) {
    Matcher status = STATUS.matcher(reply);
    String detail = status.lookingAt() ? status.group(1) : "";
    String words = ADDRESS.matcher(reply).replaceAll("");
    return !LOG_IN_FIRST.contains(code)
        && !SENDER_STATUS.matcher(detail).matches()
        && !SYSTEM_STATUS.matcher(detail).matches()
        && !SENDER_WORDS.matcher(words).find()
        && (MESSAGE_STATUS.matcher(detail).matches() || MAIL_WORDS.matcher(words).find());
  }
}
