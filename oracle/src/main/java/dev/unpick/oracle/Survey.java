package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a first pass over the histories has found, and the parts of a replay that rest on it. */
record Survey(
    Catalog catalog,
    Histories histories,
    Histories baseline,
    Watched watched,
    Erasures erasures,
    Exemptions exemptions,
    Scratch scratch) {
  /**
   * @param baseline gives the starting rows, if history has expired
   */
  static Survey of(
      Catalog catalog,
      Histories histories,
      Histories baseline,
      Exemptions.Unfinished unfinished,
      int windowActions,
      Scratch scratch,
      Executor readers) {
    var watched = new Watched(scratch, windowActions, histories);
    var exemptions = new Exemptions(catalog, histories, unfinished, scratch);
    var erasures = new Erasures(histories.fromClock() > 0);
    Feed.onEach(
        histories.stores(),
        readers,
        (partition, _) ->
            watched.survey(
                histories.feed(partition, Runnable::run),
                entry -> {
                  exemptions.note(partition, entry);
                  erasures.survey(partition, entry.action());
                }));
    return new Survey(catalog, histories, baseline, watched, erasures, exemptions, scratch);
  }

  /** For one of several replays that run at once. */
  Survey sharedBy(int replays) {
    return new Survey(
        catalog, histories, baseline, watched, erasures, exemptions, scratch.dividedBy(replays));
  }

  /** As it was before the first action. */
  World newWorld(Executor readers) {
    var world = new World(catalog, watched.afresh(scratch), erasures.afresh(), scratch);
    if (baseline.fromClock() > 0) {
      Feed.onEach(
          baseline.stores(),
          readers,
          (partition, store) -> {
            synchronized (store) {
              StartingRows.forEach(
                  baseline, partition, scratch, (row, cells) -> world.start(partition, row, cells));
            }
          });
    }
    return world;
  }

  /** Compares the settled rows with the stored ones. The world is of no further use afterwards. */
  void compare(World world, Executor readers, Rows.Mismatch mismatch) {
    world.compareWith(
        histories.stores(),
        readers,
        (partition, row, stored, right) -> {
          if (!exemptions.isUnsettled(partition, row.key())) {
            mismatch.found(partition, row, stored, right);
          }
        });
  }

  Calls newCalls(Findings findings, @Nullable LostHistory lost) {
    return new Calls(catalog, findings, lost, exemptions, erasures);
  }

  Serials newSerials() {
    return new Serials(catalog, scratch);
  }
}
