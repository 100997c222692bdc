package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Shows repairs, and takes the orders about them. An order's answer shows what the next step has
 * made of it, and all orders of one drain share that step.
 */
final class ControlDesk {
  private static final int MAX_LISTED = 1000;

  private record Taken(long ticket, Control order, long repair) {}

  private final RepairStore repairStore;
  private final Orders orders;
  private final Endorsements endorsements;
  private final PlanSlots slots;
  private final RepairViews views;
  private final Erasures erasures;
  private final BiConsumer<Long, Reply> respond;
  private final List<Taken> unanswered = new ArrayList<>();

  ControlDesk(
      RepairStore repairStore,
      Orders orders,
      Endorsements endorsements,
      PlanSlots slots,
      RepairViews views,
      Erasures erasures,
      BiConsumer<Long, Reply> respond) {
    this.repairStore = repairStore;
    this.orders = orders;
    this.endorsements = endorsements;
    this.slots = slots;
    this.views = views;
    this.erasures = erasures;
    this.respond = respond;
  }

  /** Answers now or in {@link #answerOrders}. Returns whether it has taken an order. */
  boolean submit(long ticket, Control control, long now) {
    try {
      switch (control) {
        case Control.Show c -> {
          Repair repair = repairStore.findOrThrow(c.repair());
          slots.lookedAt(repair, now);
          show(ticket, control, List.of(repair), now);
        }
        case Control.ListRepairs c -> show(ticket, control, list(c), now);
        default -> {
          take(ticket, control, now);
          return true;
        }
      }
    } catch (Refusal e) {
      respond.accept(ticket, e.refusal());
    }
    return false;
  }

  private List<Repair> list(Control.ListRepairs page) {
    long newest = Math.min(page.beforeRepair() - 1, repairStore.coordinatorState().lastRepair);
    return Stream.iterate(newest, id -> id > 0, id -> id - 1)
        .limit(Math.clamp(page.limit(), 0, MAX_LISTED))
        .map(repairStore::findOrThrow)
        .toList();
  }

  private void take(long ticket, Control order, long now) {
    Repair repair = orders.take(order, now);
    if (order instanceof Control.Revoke) {
      endorsements.dropRevoked();
    }
    slots.lookedAt(repair, now);
    unanswered.add(new Taken(ticket, order, repair.id));
  }

  boolean hasOrders() {
    return !unanswered.isEmpty();
  }

  /** Call it in each drain, after the step. */
  void answerOrders(long now) {
    unanswered.forEach(
        it -> show(it.ticket, it.order, List.of(repairStore.findOrThrow(it.repair)), now));
    unanswered.clear();
  }

  private void show(long ticket, Control control, List<Repair> repairs, long now) {
    respond.accept(
        ticket,
        new Reply.Repairs(
            repairs.stream()
                .map(
                    repair ->
                        views.view(repair, views.shownRulings(repair, control, erasures), now))
                .toList()));
  }
}
