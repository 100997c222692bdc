package dev.unpick.core.outbox;

import dev.unpick.model.Hashes;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import java.util.List;
import java.util.Objects;

/**
 * Operations that were dropped after a person had called them lost. A sender that was only paused
 * may yet carry one out, and say so. Until then each waits in an entry that no queue has.
 */
record WriteOffs(String cluster, Book book, Listings listings) {
  private static final String KEPT = "#written-off-";
  private static final String ASKED = "#not-lost-";

  /** Called before a carrier's operation is dropped. */
  void keep(Entry carrier, List<Entry> group) {
    if (carrier.operation == null
        || carrier.decisions.stream()
            .noneMatch(word -> word.resolution() == OutboxCommand.Resolution.LOST)) {
      return;
    }
    int number = carrier.operation.number;
    for (Entry member : group) {
      Operation dropped = Objects.requireNonNull(member.operation);
      var kept = new Entry(idOf(member.id, KEPT, carrier.id, number));
      kept.release = member.release;
      kept.operation = dropped;
      kept.inherit(
          dropped.step == Operation.Step.SEND
              ? member.key(cluster, number)
              : member.sendKey(cluster, member.heldOperation));
      book.save(kept);
    }
  }

  /** The receiver has carried out an operation that a carrier no longer has. A person is asked. */
  void arrived(Entry carrier, int attempt, Reconciler reconciler, long now) {
    int number = attempt >> Attempt.COUNT_BITS;
    Entry first = book.find(idOf(carrier.id, KEPT, carrier.id, number));
    if (first == null || first.operation == null) {
      return;
    }
    List<EffectId> members = first.operation.members;
    for (Entry member : members.isEmpty() ? List.of(carrier) : book.retained(members)) {
      Entry kept = book.get(idOf(member.id, KEPT, carrier.id, number));
      Operation done = Objects.requireNonNull(kept.operation);
      kept.operation = null;
      book.save(kept);
      String key = kept.key(cluster, 0);
      if (done.step != Operation.Step.SEND
          && member.held != null
          && reconciler.heldKey(member).equals(key)
          && !reconciler.carrierOf(member).isUnderWay()) {
        reconciler.abandon(reconciler.carrierOf(member), now);
        member.held = done.target;
        member.left = false;
        member.leftOld = false;
        member.question = Cause.NOT_LOST;
        reconciler.reconcile(member, now);
      } else if (done.step != Operation.Step.VOID) {
        var linked = new Entry(idOf(member.id, ASKED, carrier.id, number));
        linked.release = kept.release;
        linked.heldOperation = linked.inherit(key);
        reconciler.reconcile(surplus(linked, member, done), now);
      }
    }
  }

  /** What the receiver has besides what its origin knows of: a send, or a second compensation. */
  private Entry surplus(Entry linked, Entry origin, Operation done) {
    linked.key = origin.key;
    linked.linkedTo = origin.id.name();
    linked.held = done.target;
    linked.wanted =
        switch (done.step) {
          case SEND, VOID -> null;
          case REVERSE -> done.subject;
          case CORRECT -> origin.held;
        };
    linked.question = Cause.NOT_LOST;
    origin.spares = Entry.plus(origin.spares, linked.id.name());
    book.save(origin);
    if (!origin.listings.isEmpty() && !linked.isRight()) {
      listings.open(linked, origin.listings.getLast().repair(), done.subject);
    }
    return linked;
  }

  private static EffectId idOf(EffectId member, String role, EffectId carrier, int operation) {
    int mark = (int) Hashes.of(operation, carrier.toString());
    return new EffectId(member.action(), member.name() + role + Integer.toHexString(mark));
  }
}
