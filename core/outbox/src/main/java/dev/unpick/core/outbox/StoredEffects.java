package dev.unpick.core.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.OutsideEffect;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** What repairs have made of outside effects, for tools that read a store which no node runs. */
public final class StoredEffects {
  private StoredEffects() {}

  /**
   * A store does not know the name of its service, so that is empty.
   *
   * @param visitor also gets the partition's clock at the effect's last attempt, or 0
   */
  public static void forEach(Store store, ObjLongConsumer<OutsideEffect> visitor) {
    store.forEach(
        OutboxStore.ENTRIES,
        stored -> {
          Entry entry = EntryCodec.ENTRY.decode(stored.value());
          entry.listings.forEach(
              listing -> visitor.accept(show(entry, listing), entry.attemptedClock));
        });
  }

  private static OutsideEffect show(Entry entry, Entry.Listing listing) {
    Run.Effect sent = listing.mayBeCompensated() ? entry.held : listing.takenBack();
    Run.Effect right = listing.isOpen() ? entry.wanted : listing.right();
    return new OutsideEffect(
        entry.id.toString(),
        listing.repair(),
        entry.id.action(),
        entry.id.name(),
        "",
        listing.subject().kind(),
        listing.subject().reference(),
        listing.status(),
        null,
        payloadOf(sent),
        payloadOf(right),
        "");
  }

  private static @Nullable JsonNode payloadOf(Run.@Nullable Effect effect) {
    if (effect == null) {
      return null;
    }
    try {
      return Json.read(effect.payload(), JsonNode.class);
    } catch (IllegalArgumentException _) {
      return TextNode.valueOf(effect.payload());
    }
  }
}
