package dev.unpick.connectors;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a refusal of one mail from a refusal of its sender, which would hit every mail and ends
 * when the settings are mended. The command that was refused does not tell: Postfix holds back its
 * verdict on the client, the greeting and the sender until RCPT.
 */
final class SmtpRefusals {
  /** The server wants a login or TLS. */
  private static final int LOG_IN_FIRST = 530;

  /** The subject and detail of an enhanced status code (RFC 3463). */
  private static final Pattern STATUS = Pattern.compile("\\d{3}[ -]5\\.(\\d{1,3}\\.\\d{1,3})\\b");

  private static final Pattern RECIPIENT_STATUS = Pattern.compile("1\\.([1-46]|10)|2\\.\\d+|6\\.7");
  private static final Pattern SENDER_STATUS = Pattern.compile("1\\.[78]");

  /** A recipient's address can hold any word. */
  private static final Pattern ADDRESS = Pattern.compile("\\S*@\\S*");

  private static final Pattern SENDER_WORDS =
      Pattern.compile("(?i)\\b(sender|helo|ehlo|client host|relay(ing)?|authenticat\\w+)\\b");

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
    return code != LOG_IN_FIRST
        && !(status.lookingAt() && SENDER_STATUS.matcher(status.group(1)).matches())
        && !SENDER_WORDS.matcher(ADDRESS.matcher(reply).replaceAll("")).find();
  }
}
