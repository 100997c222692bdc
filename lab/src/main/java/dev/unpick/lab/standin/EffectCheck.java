package dev.unpick.lab.standin;

import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.lab.standin.OutsideHistory.Course;
import dev.unpick.lab.standin.OutsideHistory.State;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out from the receivers' own logs what each now holds, and compares that with the effects
 * that should stand. Every step on the way must lead to a state that was right, and was right later
 * than the one before. Effects that may have moved between actions cannot be followed one by one,
 * and are left to the {@link ProviderCheck}. A receiver may end up wrong only where a question says
 * so.
 */
public final class EffectCheck {
  /**
   * What the check found.
   *
   * @param duplicates sends and compensations that took effect more than once
   * @param missing effects that should stand and do not
   * @param wrong effects that stand and should not, and compensations that say the wrong thing
   * @param overtaken corrections that were right only by a revision which a later one replaced
   * @param claims the repairs whose replaced revisions explain a step, each with the position of
   *     the last such revision. Nothing has checked those revisions yet
   */
  public record Result(
      long received,
      long compensations,
      long duplicates,
      long missing,
      long wrong,
      long overtaken,
      Map<Long, Position> claims,
      List<String> examples) {
    public boolean isClean() {
      return duplicates + missing + wrong == 0;
    }
  }

  private record Held(String key, EffectKind<?> kind, String reference, String payload) {}

  private final Catalog catalog;
  private final OutsideHistory history;
  private final OpenQuestions questions;

  /** Effects that shared a correction with one that a person has settled. */
  private final Set<String> unknown = new HashSet<>();

  private final Map<String, Held> held = new HashMap<>();
  private final Map<String, Long> reachedStages = new HashMap<>();
  private final Set<String> keys = new HashSet<>();
  private final Map<String, String> lastCorrections = new HashMap<>();

  private final Findings findings = new Findings();
  private final Accounts accounts;
  private final ProviderCheck provider;

  private EffectCheck(Catalog catalog, OutsideHistory history, OpenQuestions questions) {
    this.catalog = catalog;
    this.history = history;
    this.questions = questions;
    accounts = new Accounts(catalog, history);
    provider = new ProviderCheck(accounts, questions, findings);
  }

  /**
   * Checks a cluster whose outboxes have drained.
   *
   * @param history whose last stage is what must hold now
   * @param received in each receiver's order
   */
  static Result of(
      Catalog catalog, OutsideHistory history, List<Received> received, OpenQuestions questions) {
    var check = new EffectCheck(catalog, history, questions);
    received.forEach(check::take);
    check.compare();
    check.provider.compare();
    return check.findings.result(received.size());
  }

  private void take(Received request) {
    if (!keys.add(request.key())) {
      findings.duplicate("A key took effect twice", request);
      return;
    }
    Service sender = Received.sender(request.key(), catalog);
    EffectKind<?> kind =
        sender.effects().stream()
            .filter(candidate -> candidate.name().equals(request.kind()))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("No such kind of effect: " + request));
    boolean corrects =
        !request.amends().isEmpty() && kind.compensation() instanceof Compensation.Correction;
    if (corrects && repeatsTheLast(request)) {
      findings.duplicate("A correction was sent twice", request);
      return;
    }
    String token = EffectId.tokenOf(request.key());
    Accounts.Account account = accounts.find(sender.name(), kind, request.reference());
    if (account != null && (accounts.course(token) != null || history.find(token) == null)) {
      provider.take(account, request);
      return;
    }
    Held standing = held.get(token);
    if (corrects) {
      findings.compensations++;
      correct(kind, request);
    } else if (standing != null && takesBack(kind, request, standing)) {
      findings.compensations++;
      held.remove(token);
      // A receiver inside is not told the reference, which may be all that changed.
      Run.Effect sent = ahead(token, reached(token)).getFirst().effect();
      advance(
          token,
          state ->
              !matches(standing, state)
                  || (standing.reference().isEmpty() && !Objects.equals(sent, state.effect())),
          "Taken back, and was right",
          request);
    } else if (standing == null && request.amends().isEmpty()) {
      var sent = new Held(request.key(), kind, request.reference(), request.payload());
      held.put(token, sent);

      advance(token, state -> matches(sent, state), "Sent, and was not right", request);
    } else if (standing != null && !request.amends().isEmpty()) {
      findings.wrong("A compensation does not match what was sent", request);
    } else {
      findings.duplicate("An effect was sent or taken back twice", request);
    }
  }

  /** By mail, not by list: a correction in between may have been merged with other mails. */
  private boolean repeatsTheLast(Received correction) {
    boolean repeats = true;
    for (String key : correction.amends()) {
      repeats &= correction.payload().equals(lastCorrections.put(key, correction.payload()));
    }
    return repeats;
  }

  /** Moves a receiver on to the earliest state that explains its step. */
  private void advance(String token, Predicate<State> explains, String fault, Received request) {
    Optional<State> found = ahead(token, reached(token)).stream().filter(explains).findFirst();
    if (found.isPresent()) {
      reach(token, Math.max(reached(token), found.get().stage()));
    } else if (!isSettled(token)) {
      findings.wrong(fault, request);
    }
  }

  /** Returns whether only a replaced revision vouches for the state there. */
  private boolean reach(String token, long stage) {
    if (stage > 0) {
      reachedStages.put(token, stage);
    }
    List<State> ahead = ahead(token, stage);
    long repair = ahead.getFirst().claimedBy();
    boolean isClaim = repair != 0 && ahead.size() > 1;
    if (isClaim) {
      Position position = Objects.requireNonNull(history.find(token)).id.action().position();
      findings.claim(repair, position);
    }
    return isClaim;
  }

  private long reached(String token) {
    return reachedStages.getOrDefault(token, 0L);
  }

  /** The state at a stage, and the later ones. */
  private List<State> ahead(String token, long stage) {
    Course course = history.find(token);
    return course == null ? List.of(new State(0, null, 0)) : course.from(stage);
  }

  private static boolean takesBack(EffectKind<?> kind, Received request, Held standing) {
    if (request.verb() == Attempt.Verb.VOID) {
      return request.amends().equals(List.of(standing.key()));
    }
    return request.reference().equals(standing.reference())
        && Payloads.words(kind, request.payload())
            .equals(Payloads.opposite(kind, standing.payload()));
  }

  /** A correction counts only if it says what the service would say about the right changes. */
  private void correct(EffectKind<?> kind, Received request) {
    List<String> tokens = request.amends().stream().map(EffectId::tokenOf).toList();
    for (long stage : stagesAhead(tokens)) {
      if (says(kind, request, tokens, stage)) {
        boolean isOvertaken = false;
        for (String token : tokens) {
          String right = rightFor(request, token, stage);

          held.computeIfPresent(
              token,
              (_, old) -> right == null ? null : new Held(old.key(), kind, old.reference(), right));
          isOvertaken |= reach(token, stage);
        }
        findings.overtaken += isOvertaken ? 1 : 0;
        return;
      }
    }
    if (tokens.stream().anyMatch(this::isSettled)) {
      unknown.addAll(tokens);
    } else {
      findings.wrong("A correction says the wrong thing", request);
    }
  }

  /** The latest stage that any of these has reached, and each later one that changes any. */
  private List<Long> stagesAhead(List<String> tokens) {
    long floor = tokens.stream().mapToLong(this::reached).max().orElseThrow();
    return tokens.stream()
        .flatMap(token -> ahead(token, floor).stream())
        .map(state -> Math.max(floor, state.stage()))
        .distinct()
        .sorted()
        .toList();
  }

  private boolean says(EffectKind<?> kind, Received request, List<String> tokens, long stage) {
    var sent = new ArrayList<String>();
    var rights = new ArrayList<@Nullable String>();
    for (String token : tokens) {
      Held told = held.get(token);
      String right = rightFor(request, token, stage);
      if (told == null
          || !told.reference().equals(request.reference())
          || (right != null && Payloads.same(kind, told.payload(), right))) {
        return false;
      }
      sent.add(told.payload());
      rights.add(right);
    }
    return Payloads.same(kind, Payloads.correction(kind, sent, rights), request.payload());
  }

  private @Nullable String rightFor(Received correction, String token, long stage) {
    Run.Effect effect = ahead(token, stage).getFirst().effect();
    return effect != null
            && effect.kind().equals(correction.kind())
            && effect.reference().equals(correction.reference())
        ? effect.payload()
        : null;
  }

  private boolean isSettled(String token) {
    return questions.settled(token) > 0 || unknown.contains(token);
  }

  private void compare() {
    history.byToken().forEach(this::compareRight);
    held.forEach(
        (token, standing) -> {
          State right = ahead(token, Long.MAX_VALUE).getFirst();
          if (!isSettled(token)
              && !matches(standing, right)
              && !mayStandInThatForm(token, standing)
              && questions.about(token).stream()
                  .noneMatch(
                      it ->
                          OpenQuestions.shows(it, standing.kind, standing.payload)
                              || OpenQuestions.doubtsCorrectionTo(
                                  it, standing.kind, standing.payload))) {
            findings.wrong("An effect stands that should be " + right.effect(), standing);
          }
        });
  }

  /**
   * A person is asked what its receiver holds, and told that it may be any form that it has had.
   */
  private boolean mayStandInThatForm(String token, Held standing) {
    return questions.about(token).stream().anyMatch(it -> it.cause() == Cause.HOLDING_UNKNOWN)
        && ahead(token, 0).stream().anyMatch(it -> matches(standing, it));
  }

  private void compareRight(String token, Course course) {
    Run.Effect effect = course.last().effect();
    boolean absent =
        !held.containsKey(token) && !isSettled(token) && accounts.course(token) == null;
    boolean isAsked = false;
    for (EffectView question : questions.about(token)) {
      if (question.id().equals(course.id)) {
        isAsked = true;
        if (!Objects.equals(question.right(), effect == null ? null : effect.payload())) {
          findings.wrong("A question should call " + effect + " right", question);
        }
      }
      if (absent && question.sent() != null && OpenQuestions.isSure(question)) {
        findings.wrong("A question shows what its receiver does not hold", question);
      }
    }
    if (absent && effect != null && !isAsked) {
      findings.missing("An effect should stand and does not", token + " " + effect);
    }
  }

  private static boolean matches(Held standing, State state) {
    Run.Effect effect = state.effect();
    return effect != null
        && standing.kind().name().equals(effect.kind())
        && (standing.reference().isEmpty() || standing.reference().equals(effect.reference()))
        && Payloads.same(standing.kind(), standing.payload(), effect.payload());
  }
}
