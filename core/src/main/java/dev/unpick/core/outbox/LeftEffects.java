package dev.unpick.core.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
    if (entry.stage != Stage.SETTLED || entry.decisions.isEmpty()) {
      return;
    }
    Notice last = Objects.requireNonNullElse(notices.get(entry.id), new Notice(0, "", "", ""));
    Run.Effect about =
        entry.isRight()
            ? new Run.Effect(entry.id.name(), last.kind, last.reference, "")
            : entry.subject();
    EffectKind<?> kind = kinds.latest(about.kind());
    if (kind == null || kind.leftHandler().isEmpty()) {
      return;
    }
    ObjectNode news = Json.MAPPER.createObjectNode().put("id", entry.id.toString());
    news.set("sent", payloadOf(entry.held));
    news.set("right", payloadOf(entry.wanted));
    var next =
        new Notice(
            last.number + 1,
            about.kind(),
            about.reference(),
            entry.isRight() ? "" : Json.write(news));
    if (!next.news.equals(last.news)) {
      notices.put(entry.id, next);
      results.notify(
          kind.leftHandler().orElseThrow(),
          entry,
          about,
          entry.id.name() + TOLD + next.number,
          news);
    }
  }

  private static JsonNode payloadOf(Run.@Nullable Effect effect) {
    return effect == null ? Json.MAPPER.nullNode() : Results.parse(effect.payload());
  }
}
