package dev.unpick.lab.standin;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Works out from the receivers' own logs what each now holds, and compares that with the effects
 * that should stand. It asks Unpick only which effects it has handed to a person.
 */
public final class EffectCheck {
  private static final int MAX_EXAMPLES = 10;

  /**
   * What the check found.
   *
   * @param duplicates sends and compensations that took effect more than once
   * @param missing effects that should stand and do not
   * @param wrong effects that stand and should not, and compensations that say the wrong thing
   */
  public record Result(
      long received,
      long compensations,
      long duplicates,
      long missing,
      long wrong,
      List<String> examples) {
    public boolean isClean() {
      return duplicates + missing + wrong == 0;
    }
  }

  private record Held(String key, EffectKind<?> kind, String reference, String payload) {}

  private final Catalog catalog;
  private final List<Map<String, Run.Effect>> stages;
  private final Set<String> excused;
  private final Map<String, Held> held = new HashMap<>();
  private final Set<String> keys = new HashSet<>();
  private final Map<String, String> lastCorrections = new HashMap<>();
  private final List<String> examples = new ArrayList<>();
  private long compensations;
  private long duplicates;
  private long missing;
  private long wrong;

  private EffectCheck(
      Catalog catalog, List<Map<EffectId, Run.Effect>> stages, Set<EffectId> excused) {
    this.catalog = catalog;
    this.stages = stages.reversed().stream().map(EffectCheck::byToken).toList();
    this.excused = excused.stream().map(EffectId::token).collect(Collectors.toSet());
  }

  private static Map<String, Run.Effect> byToken(Map<EffectId, Run.Effect> effects) {
    var byToken = HashMap.<String, Run.Effect>newHashMap(effects.size());
    effects.forEach((id, effect) -> byToken.put(id.token(), effect));
    return byToken;
  }

  /**
   * Checks a cluster whose outboxes have drained.
   *
   * @param stages the effects that should stand after each repair, oldest first. The last is what
   *     must hold now, and the others only explain earlier corrections
   * @param received in each receiver's order
   * @param excused effects that await a decision, or that a person settled. They may be missing or
   *     wrong, but never doubled
   */
  public static Result of(
      Catalog catalog,
      List<Map<EffectId, Run.Effect>> stages,
      List<Received> received,
      Set<EffectId> excused) {
    var check = new EffectCheck(catalog, stages, excused);
    received.forEach(check::take);
    check.compare();
    return new Result(
        received.size(),
        check.compensations,
        check.duplicates,
        check.missing,
        check.wrong,
        List.copyOf(check.examples));
  }

  private void take(Received request) {
    if (!keys.add(request.key())) {
      duplicates += note("A key took effect twice", request);
      return;
    }
    EffectKind<?> kind =
        Received.sender(request.key(), catalog).effects().stream()
            .filter(candidate -> candidate.name().equals(request.kind()))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("No such kind of effect: " + request));
    String token = EffectId.tokenOf(request.key());
    Held standing = held.get(token);
    if (!request.amends().isEmpty() && kind.compensation() instanceof Compensation.Correction) {
      compensations++;
      correct(kind, request);
    } else if (standing != null && takesBack(kind, request, standing)) {
      compensations++;
      held.remove(token);
    } else if (standing == null && request.amends().isEmpty()) {
      held.put(token, new Held(request.key(), kind, request.reference(), request.payload()));
    } else if (standing != null && !request.amends().isEmpty()) {
      wrong += note("A compensation does not match what was sent", request);
    } else {
      duplicates += note("An effect was sent or taken back twice", request);
    }
  }

  private static <P extends Record> boolean takesBack(
      EffectKind<P> kind, Received request, Held standing) {
    if (request.verb() == Attempt.Verb.VOID) {
      return request.amends().equals(List.of(standing.key()));
    }
    return kind.compensation() instanceof Compensation.Reversal<P> reversal
        && request.reference().equals(standing.reference())
        && reversal
            .opposite()
            .apply(Json.read(standing.payload(), kind.payload()))
            .equals(Json.read(request.payload(), kind.payload()));
  }

  /** A correction counts only if it says what the service would say about the right changes. */
  private void correct(EffectKind<?> kind, Received request) {
    // By mail, not by list: a correction in between may have been merged with other mails.
    boolean repeatsTheLast = true;
    for (String key : request.amends()) {
      repeatsTheLast &= request.payload().equals(lastCorrections.put(key, request.payload()));
    }
    if (repeatsTheLast) {
      duplicates += note("A correction was sent twice", request);
      return;
    }
    List<String> tokens = request.amends().stream().map(EffectId::tokenOf).toList();
    for (Map<String, Run.Effect> stage : stages) {
      if (says(kind, request, tokens, stage)) {
        for (String token : tokens) {
          String right = rightFor(request, stage.get(token));
          held.computeIfPresent(
              token,
              (_, old) -> right == null ? null : new Held(old.key(), kind, old.reference(), right));
        }
        return;
      }
    }
    if (tokens.stream().anyMatch(excused::contains)) {
      excused.addAll(tokens);
    } else {
      wrong += note("A correction says the wrong thing", request);
    }
  }

  private <P extends Record> boolean says(
      EffectKind<P> kind, Received request, List<String> tokens, Map<String, Run.Effect> stage) {
    var changes = new ArrayList<Compensation.Change<P>>();
    for (String token : tokens) {
      Held told = held.get(token);
      String right = rightFor(request, stage.get(token));
      if (told == null
          || !told.reference().equals(request.reference())
          || (right != null && same(kind, told.payload(), right))) {
        return false;
      }
      // Mail arrives with other line ends, so compose from the form in which it was sent.
      changes.add(
          new Compensation.Change<>(
              plain(kind, told.payload()),
              right == null ? null : Json.read(right, kind.payload())));
    }
    return kind.compensation() instanceof Compensation.Correction<P> correction
        && same(kind, Json.write(correction.compose().apply(changes)), request.payload());
  }

  private static @Nullable String rightFor(Received correction, Run.@Nullable Effect effect) {
    return effect != null
            && effect.kind().equals(correction.kind())
            && effect.reference().equals(correction.reference())
        ? effect.payload()
        : null;
  }

  private void compare() {
    Map<String, Run.Effect> expected = stages.getFirst();
    expected.forEach(
        (token, effect) -> {
          if (!held.containsKey(token) && !excused.contains(token)) {
            missing += note("An effect should stand and does not", token + " " + effect);
          }
        });
    held.forEach(
        (token, standing) -> {
          Run.Effect effect = expected.get(token);
          if (!excused.contains(token) && (effect == null || !matches(standing, effect))) {
            wrong += note("An effect stands that should be " + effect, standing);
          }
        });
  }

  private static boolean matches(Held standing, Run.Effect effect) {
    return standing.kind().name().equals(effect.kind())
        && (standing.reference().isEmpty() || standing.reference().equals(effect.reference()))
        && same(standing.kind(), standing.payload(), effect.payload());
  }

  /** SMTP keeps a mail's words, but not the white space between them. */
  private static boolean same(EffectKind<?> kind, String one, String other) {
    return one.equals(other) || Objects.equals(words(kind, one), words(kind, other));
  }

  private static Object words(EffectKind<?> kind, String payload) {
    Object value = Json.read(payload, kind.payload());
    return value instanceof Mail mail
        ? new Mail(
            mail.subject().strip().replaceAll("\\s+", " "),
            mail.body().strip().replaceAll("\\s+", " "))
        : value;
  }

  private static <P extends Record> P plain(EffectKind<P> kind, String payload) {
    P value = Json.read(payload, kind.payload());
    return value instanceof Mail mail
        ? kind.payload()
            .cast(
                new Mail(
                    mail.subject(), mail.body().replaceFirst("\r\n\\z", "").replace("\r\n", "\n")))
        : value;
  }

  private int note(String what, Object subject) {
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(what + ": " + subject);
    }
    return 1;
  }
}
