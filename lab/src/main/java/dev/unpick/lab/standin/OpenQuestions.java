package dev.unpick.lab.standin;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What people have been told about effects. A question explains a receiver only as far as it says
 * what that holds and what it lacks.
 */
final class OpenQuestions {

  private final Map<String, List<EffectView>> asked;
  private final Map<String, Long> settled;
  private final Map<String, List<LostChange>> lost = new HashMap<>();

  record LostChange(Run.@Nullable Effect before, Run.@Nullable Effect after) {}

  /** A person has answered for each settled effect, and may have done anything at its receiver. */
  OpenQuestions(List<EffectView> asked, Set<EffectId> settled) {
    this.asked = asked.stream().collect(Collectors.groupingBy(view -> origin(view.id())));
    this.settled =
        settled.stream()
            .collect(Collectors.groupingBy(OpenQuestions::origin, Collectors.counting()));
  }

  /** What an effect has set aside is named after it. */
  private static String origin(EffectId id) {
    return new EffectId(id.action(), id.name().replaceFirst("#.*", "")).token();
  }

  /** Those about an effect, and about what it has set aside. */
  List<EffectView> about(String token) {
    return asked.getOrDefault(token, List.of());
  }

  /** How many of an effect and what it has set aside a person has settled. */
  long settled(String token) {
    return settled.getOrDefault(token, 0L);
  }

  /** Only the question about a whole loss covers these, since nothing is left of them. */
  OpenQuestions withLost(Map<String, List<LostChange>> byToken) {
    lost.putAll(byToken);
    return this;
  }

  boolean hasLostChanges(String token) {
    return lost.containsKey(token);
  }

  /** How many of some effects have a payload on one side of a lost change. */
  long lost(
      List<String> tokens,
      Function<LostChange, Run.@Nullable Effect> side,
      EffectKind<?> kind,
      String payload) {
    return tokens.stream()
        .filter(
            token ->
                lost.getOrDefault(token, List.of()).stream()
                    .map(side)
                    .anyMatch(it -> it != null && is(kind, it.payload(), payload)))
        .count();
  }

  /** Whether a question is about a correction, and shows this as what that says. */
  static boolean doubtsCorrectionTo(EffectView question, EffectKind<?> kind, String payload) {
    return is(kind, question.maybeTold(), payload);
  }

  static boolean shows(EffectView question, EffectKind<?> kind, String payload) {
    return is(kind, question.sent(), payload);
  }

  /** Whether it states what its receiver holds as a fact. */
  static boolean isSure(EffectView question) {
    return switch (question.cause()) {
      case OUTCOME_UNKNOWN, MAYBE_SENT, HOLDING_UNKNOWN, MAYBE_FAILED, FAILED_LATER, KIND_MISSING ->
          false;
      case null, default -> true;
    };
  }

  private static boolean is(EffectKind<?> kind, @Nullable String shown, String payload) {
    return shown != null && Payloads.same(kind, shown, payload);
  }
}
