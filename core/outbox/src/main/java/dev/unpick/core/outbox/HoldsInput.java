package dev.unpick.core.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.review.Review;
import dev.unpick.model.Json;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Reads what a person says that a receiver holds, or throws a {@link Refusal}. */
record HoldsInput(Kinds kinds) {
  static Holdings parse(String input) {
    return orRefuse(() -> Json.read(input, Holdings.class));
  }

  /** For a new order. One that was stored has been taken already. */
  static void requireAgreement(Holdings said) {
    var _ =
        orRefuse(
            () -> {
              said.held().forEach(new Holdings.Agreement()::add);
              return said;
            });
  }

  /** The input of {@code send}. */
  static String key(String input) {
    return orRefuse(() -> Holdings.requireKey(Results.parse(input).path("key").asText("")));
  }

  /** All that stands of one effect. */
  List<Holding> ofEffect(Run.Effect shown, String input) {
    Holdings said = parse(input);
    require(said.others() == null, "others is for a group, not for effects by id");
    require(
        said.held().stream().allMatch(it -> it.payload() != null),
        "Give the payload of each thing that stands");
    return said.held().stream()
        .filter(it -> !isNothing(it))
        .map(
            it ->
                holding(
                    Objects.requireNonNullElse(it.kind(), shown.kind()),
                    Objects.requireNonNullElse(it.reference(), shown.reference()),
                    it))
        .toList();
  }

  /** By addressee, all that stands of a kind. */
  Map<String, List<Holding>> ofKind(String kind, Holdings said) {
    require(kinds.latest(kind) != null, "This service has no kind of effect called " + kind);
    require(
        said.others() != null || !said.held().isEmpty(),
        "This says nothing. List what is held, or say what holds for the others");
    requireAgreement(said);
    var byAddressee = new LinkedHashMap<String, List<Holding>>();
    var seen = new HashSet<Holding>();
    for (Holdings.Item item : said.held()) {
      require(item.kind() == null || item.kind().equals(kind), "This group is only about " + kind);
      require(item.reference() != null, "Each thing that is held needs its reference");
      Holding holding = holding(kind, Objects.requireNonNull(item.reference()), item);
      List<Holding> all =
          byAddressee.computeIfAbsent(Review.addresseeOf(holding.effect()), _ -> new ArrayList<>());
      if (!isNothing(item) && seen.add(holding)) {
        all.add(holding);
      }
    }
    return byAddressee;
  }

  private static boolean isNothing(Holdings.Item item) {
    return item.payload() != null && item.payload().isNull();
  }

  /** One with no payload has no key either, so that it settles nothing. */
  private Holding holding(String kind, String reference, Holdings.Item item) {
    JsonNode given = item.payload();
    if (given == null || given.isNull()) {
      return new Holding(new Run.Effect("", kind, reference, ""), null, "");
    }
    String payload = Json.write(given);
    require(
        kinds.reads(kind, payload),
        "%.200s, under %.100s, is no payload of the kind %.100s"
            .formatted(payload, reference, kind));
    String answer =
        item.answer() == null || item.answer().isNull() ? "" : Json.write(item.answer());
    return new Holding(new Run.Effect("", kind, reference, payload), item.key(), answer);
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new Refusal(Problem.BAD_REQUEST, otherwise);
    }
  }

  private static <T> T orRefuse(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (IllegalArgumentException e) {
      throw new Refusal(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }
}
