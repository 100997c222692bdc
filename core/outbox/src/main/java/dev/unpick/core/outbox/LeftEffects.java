package dev.unpick.core.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.review.Review;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Json;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.EffectKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells a service of its effects that a person has left wrong, and of each change to those. */
final class LeftEffects {
  private static final String TOLD = "#told-";
  private static final String RIGHT = "#right";

  /**
   * The last time that the service was told of an effect.
   *
   * @param news empty if it was right by then
   */
  private record Notice(int number, String kind, String reference, String news) {}

  private final Kinds kinds;
  private final Results results;
  private final StateTable<EffectId, Notice> notices;

  LeftEffects(Staging staging, Kinds kinds, Results results) {
    this.kinds = kinds;
    this.results = results;
    notices =
        staging.table(
            OutboxStore.HOLDS,
            Tables.OutboxHolds.NOTICES_OF_LEFT,
            OutboxStore::key,
            new Codec<>(
                (out, it) -> out.count(it.number).text(it.kind).text(it.reference).text(it.news),
                in -> new Notice(in.count(), in.text(), in.text(), in.text())));
  }

  /** Call it once an entry has its new stage. */
  void tell(Entry entry) {
    if (entry.stage() != Stage.SETTLED || entry.words.decisions().isEmpty()) {
      return;
    }
    // What one party has too much is no payment to another, so each is told of by itself.
    boolean hasTwo = Review.haveTwoAddressees(entry.held, entry.wanted);
    tell(entry, entry.id, entry.held, hasTwo ? null : entry.wanted);
    var other = new EffectId(entry.id.action(), entry.id.name() + RIGHT);
    tell(entry, other, null, hasTwo ? entry.wanted : null);
  }

  private void tell(
      Entry entry, EffectId id, Run.@Nullable Effect sent, Run.@Nullable Effect right) {
    Notice last = Objects.requireNonNullElse(notices.get(id), new Notice(0, "", "", ""));
    boolean isRight = Objects.equals(sent, right);
    Run.Effect about =
        isRight
            ? new Run.Effect(id.name(), last.kind, last.reference, "")
            : Objects.requireNonNull(sent == null ? right : sent);
    EffectKind<?> kind = kinds.latest(about.kind());
    if (kind == null || kind.leftHandler().isEmpty()) {
      return;
    }
    ObjectNode news = Json.MAPPER.createObjectNode().put("id", id.toString());
    news.set("sent", payloadOf(sent));
    news.set("right", payloadOf(right));
    var next =
        new Notice(
            last.number + 1, about.kind(), about.reference(), isRight ? "" : Json.write(news));
    if (!next.news.equals(last.news) || !next.reference.equals(last.reference)) {
      notices.put(id, next);
      results.notify(
          kind.leftHandler().orElseThrow(), entry, about, id.name() + TOLD + next.number, news);
    }
  }

  private static JsonNode payloadOf(Run.@Nullable Effect effect) {
    return effect == null ? Json.MAPPER.nullNode() : Results.parse(effect.payload());
  }
}
