package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The orders that outlast their author's revocation. That lists them in a question. */
public final class StandingOrders {
  private static final List<String> ABOUT_REPAIRS =
      List.of("revoke", "reinstate", "unblock", "patch", "apply", "stop", "discard");
  private static final List<String> AUDITED = List.of("resolve", "release", "erase");

  private final AuditTrail trail;
  private final AuthorIndex repairs;
  private final AuthorIndex entries;

  StandingOrders(Staging staging, AuditTrail trail) {
    this.trail = trail;
    repairs = new AuthorIndex(staging, Tables.Control.REPAIRS_BY_AUTHOR);
    entries = new AuthorIndex(staging, Tables.Control.AUDIT_BY_AUTHOR);
  }

  /** Indexes those of a store from before value format 5. */
  public static void index(Staging staging) {
    var orders = new StandingOrders(staging, new AuditTrail(staging));
    byte[] stored;
    for (long id = 1; (stored = staging.store().get(Spaces.REPAIRS, Keys.of(id))) != null; id++) {
      orders.note(Repair.CODEC.decode(stored));
    }
    orders.trail.forEach(entry -> orders.noteEntry(entry, List.of()));
  }

  void note(Repair repair) {
    for (int order = 0; order < repair.orders.size(); order++) {
      if (outlasts(repair, order)) {
        repairs.add(repair, order);
      }
    }
  }

  private static boolean outlasts(Repair repair, int order) {
    boolean isEarlierReopening =
        order == 0
            && !repair.rulings.isEmpty()
            && repair.rulings.getFirst() instanceof Ruling.TakeBack back
            && !back.stopped()
            && repair.reopenings().isEmpty();
    return isEarlierReopening || ABOUT_REPAIRS.contains(repair.orders.get(order).command());
  }

  /** Adds an entry to the audit trail, and returns its number. */
  long record(AuditCommand.Note note, long now) {
    AuditEntry entry = trail.add(note, now);
    noteEntry(entry, Objects.requireNonNullElse(note.author().via(), List.of()));
    return entry.number();
  }

  private void noteEntry(AuditEntry entry, List<String> via) {
    if (AUDITED.contains(entry.action())) {
      entries.add(entry.principal(), entry.number());
      via.forEach(grant -> entries.add(grant, entry.number()));
    }
  }

  /** Call it for a new repair. */
  void ask(RepairStore repairStore, Repair repair, long now) {
    for (Ruling.Revoke revocation : repair.rulingsOf(Ruling.Revoke.class)) {
      String name = revocation.principal();
      var question = new Question.Key(repair.id, Question.Kind.ORDERS_STAND, name);
      for (long number : entries.of(name)) {
        AuditEntry entry = trail.entry(number);
        if (revocation.spans(entry.micros())) {
          String text =
              "Audit entry %d: %s %s, by %s: %s"
                  .formatted(
                      number, entry.action(), entry.detail(), entry.principal(), entry.reason());
          repairStore.questions().add(question, null, text, now);
        }
      }
      for (long id : repairs.of(name)) {
        ordersIn(repairStore.findOrThrow(id), revocation)
            .forEach(text -> repairStore.questions().add(question, null, text, now));
      }
    }
  }

  private static List<String> ordersIn(Repair repair, Ruling.Revoke revocation) {
    var found = new ArrayList<String>();
    for (int place = 0; place < repair.orders.size(); place++) {
      RepairView.Order order = repair.orders.get(place);
      var authority = Authority.of(order, repair.via.getOrDefault(place, List.of()), repair.id);
      if (outlasts(repair, place)
          && revocation.spans(order.atMicros())
          && authority.names().contains(revocation.principal())) {
        found.add(
            "Repair %d: %s by %s: %s"
                .formatted(repair.id, order.command(), order.principal(), order.reason()));
      }
    }
    return found;
  }
}
