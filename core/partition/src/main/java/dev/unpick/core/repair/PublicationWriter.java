package dev.unpick.core.repair;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Reruns;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.state.Register;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;

/** Stores what a job has worked out to publish: entries in history, and rows' repaired values. */
final class PublicationWriter {
  private final Parts parts;
  private final long epoch;
  private final JobContexts contexts;
  private final Outbox outbox;
  private final Tallies tallies;
  private final Forecasts forecasts;
  private final Fence fence;
  private final HandFixes handFixes;
  private final SwitchGuard guard;
  private final Register<Boolean> published;

  PublicationWriter(
      Parts parts,
      long epoch,
      JobContexts contexts,
      Outbox outbox,
      Tallies tallies,
      Forecasts forecasts,
      Fence fence,
      HandFixes handFixes,
      SwitchGuard guard) {
    this.parts = parts;
    this.epoch = epoch;
    this.contexts = contexts;
    this.outbox = outbox;
    this.tallies = tallies;
    this.forecasts = forecasts;
    this.fence = fence;
    this.handFixes = handFixes;
    this.guard = guard;
    published =
        parts
            .staging()
            .register(Spaces.ofEpoch(epoch), Tables.Epoch.PUBLISHED, RepairAttempt.FLAG, false);
  }

  boolean hasPublished() {
    return published.get();
  }

  /**
   * The patch has not seen its key's actions from a position on, which is the end if there are
   * none.
   */
  void switchRow(Publication.RowPatch patch, Position unseen, Position last) {
    RowRef row = patch.row();
    if (patch.change() != null) {
      Cells repaired = patch.change().applyTo(parts.rows().get(row));
      parts.rows().putRepaired(row, repaired, contexts.repair());
      parts.staging().hold((int) repaired.chars());
    }
    if (!patch.shifts().isEmpty()) {
      parts.counters().switched(row, parts.clock().read(), patch.swing(), patch.shifts());
    }
    patch.moved().forEach(counter -> handFixes.switched(counter, unseen));
    if (Cells.has(patch.changed(), 0)) {
      parts.rows().remember(row);
    }
    fence.switched(row, patch.changed(), last);
    if (!fence.seal().isFinal()) {
      guard.switched(row, patch.changed());
    }
  }

  /** For a job's thread: reads what storing a publication will, beyond its rows. */
  void prefetch(Publication step, Setting setting, StoreReader store) {
    for (Publication.Published entry : step.entries()) {
      Publication.Effects effects = entry.effects();
      if (effects != null) {
        outbox.prefetch(store, entry.position(), effects.before(), effects.after());
      }
    }
    for (Publication.RowPatch patch : step.rows()) {
      patch.moved().forEach(counter -> HandFixes.prefetch(counter, setting, store));
    }
  }

  void publish(Publication.Published entry, Setting setting, long now) {
    Position position = entry.position();
    parts.history().publish(position, entry.ref());
    if (!published.get()) {
      published.set(true);
    }
    if (entry.ref().revises()) {
      tallies.countPublished();
      Reruns.revised(parts, position, setting.rulings().repair());
    }
    if (entry.undecided() != null) {
      parts.listings().setUndecided(position, entry.undecided(), epoch);
    }
    if (entry.held()) {
      forecasts.published(position);
    }
    Publication.Effects effects = entry.effects();
    if (effects != null) {
      long repair = setting.rulings().repair();
      outbox.revised(effects.action(), effects.before(), effects.after(), repair, epoch, now);
    }
  }
}
