package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Promises 3 and 4. A revision is published once and never changes, and only by the one repair that
 * is being applied: a plan publishes nothing, and nor does a repair that is done.
 */
final class PublishedHistoryIsFinal implements Checker {
  private final @Nullable Repairs repairs;
  private final Map<ActionId, List<Revision>> published = new HashMap<>();

  PublishedHistoryIsFinal(Replicas replicas, @Nullable Repairs repairs) {
    this.repairs = repairs;
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      for (Revised action : Replicas.history(replicas.stores().get(partition - 1)).values()) {
        published.put(new ActionId(partition, action.action().position()), action.revisions());
      }
    }
  }

  /** After a loss, a repair may start again, or a partition may finish one that is done. */
  static PublishedHistoryIsFinal whoeverAdds(Replicas replicas) {
    return new PublishedHistoryIsFinal(replicas, null);
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Put put : batch.puts()) {
      byte[] value = put.value();
      if (put.space() == Spaces.REVISED && value != null) {
        check(partition, HistoryCodec.REVISED.decode(value));
      }
    }
  }

  private void check(int partition, Revised revised) {
    var id = new ActionId(partition, revised.action().position());
    List<Revision> now = revised.revisions();
    List<Revision> before = Objects.requireNonNullElse(published.put(id, now), List.of());
    require(
        now.size() >= before.size() && now.subList(0, before.size()).equals(before),
        () -> "The revisions of " + id + " were " + before + " and are now " + now);
    if (repairs == null) {
      return;
    }
    for (Revision added : now.subList(before.size(), now.size())) {
      Repairs.Life repair = repairs.of(added.repair());
      require(
          repair.appliedAt != Repairs.NEVER && repair.isOpen(),
          () -> id + " was revised by " + repair.view);
      require(
          before.isEmpty() || before.getLast().repair() != added.repair(),
          () -> id + " was revised twice by one repair: " + now);
    }
  }
}
