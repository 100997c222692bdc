package dev.unpick.lab.standin;

import dev.unpick.model.Json;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares payloads as their receivers get them, and makes compensations as a service would. */
final class Payloads {
  private Payloads() {}

  static boolean same(EffectKind<?> kind, String one, String other) {
    return one.equals(other) || Objects.equals(words(kind, one), words(kind, other));
  }

  /** SMTP keeps a mail's words, but not the white space between them. */
  static Object words(EffectKind<?> kind, String payload) {
    Object value = Json.read(payload, kind.payload());
    return value instanceof Mail mail
        ? new Mail(
            mail.subject().strip().replaceAll("\\s+", " "),
            mail.body().strip().replaceAll("\\s+", " "))
        : value;
  }

  /** Null unless the kind is reversed. */
  static <P extends Record> @Nullable Object opposite(EffectKind<P> kind, String payload) {
    return kind.compensation() instanceof Compensation.Reversal<P> reversal
        ? words(kind, Json.write(reversal.opposite().apply(Json.read(payload, kind.payload()))))
        : null;
  }

  /** What a kind that is corrected says when each told payload should be the right one, or none. */
  static <P extends Record> String correction(
      EffectKind<P> kind, List<String> told, List<@Nullable String> right) {
    var changes = new ArrayList<Compensation.Change<P>>();
    for (int index = 0; index < told.size(); index++) {
      String next = right.get(index);
      changes.add(
          new Compensation.Change<>(
              plain(kind, told.get(index)), next == null ? null : Json.read(next, kind.payload())));
    }
    return Json.write(((Compensation.Correction<P>) kind.compensation()).compose().apply(changes));
  }

  /** Mail arrives with other line ends, so a correction starts from the form that was sent. */
  private static <P extends Record> P plain(EffectKind<P> kind, String payload) {
    P value = Json.read(payload, kind.payload());
    return value instanceof Mail mail
        ? kind.payload()
            .cast(
                new Mail(
                    mail.subject(), mail.body().replaceFirst("\r\n\\z", "").replace("\r\n", "\n")))
        : value;
  }
}
