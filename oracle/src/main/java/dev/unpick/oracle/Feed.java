package dev.unpick.oracle;

import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One partition's actions with their revisions, in position order, decoded a page ahead. */
final class Feed implements Replay.Source {
  private static final int LONGEST_PAGE = 2048;
  private static final int SHORTEST_PAGE = 64;

  /** The feeds that are read together share so many actions among their pages. */
  private static final int ALL_PAGES = 1 << 18;

  private final int partition;
  private final Store store;
  private final long fromClock;
  private final Executor reader;
  private final int pageActions;

  // The reader's side. Only one page is being read at a time.
  private final ArrayDeque<Revised> revised = new ArrayDeque<>();
  private @Nullable Iterator<Revised> moreRevised;
  private long lastClock;
  private long recordsRead;

  // The consumer's side.
  private CompletableFuture<List<Revised>> nextPage;
  private List<Revised> page = List.of();
  private int index;

  Feed(int partition, Store store, long fromClock, int feeds, Executor reader) {
    pageActions = Math.clamp(ALL_PAGES / feeds, SHORTEST_PAGE, LONGEST_PAGE);
    this.fromClock = fromClock;
    lastClock = fromClock - 1;
    this.partition = partition;
    this.store = store;
    this.reader = reader;
    nextPage = CompletableFuture.supplyAsync(this::readPage, reader);
  }

  /** Runs a task for each partition's number and store, and waits for all of them. */
  static void onEach(List<Store> stores, Executor readers, BiConsumer<Integer, Store> task) {
    IntStream.range(0, stores.size())
        .mapToObj(i -> CompletableFuture.runAsync(() -> task.accept(i + 1, stores.get(i)), readers))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  public int partition() {
    return partition;
  }

  @Override
  public @Nullable Revised next() {
    if (index == page.size()) {
      page = nextPage.join();
      index = 0;
      if (page.isEmpty()) {
        return null;
      }
      nextPage = CompletableFuture.supplyAsync(this::readPage, reader);
    }
    return page.get(index++);
  }

  /** A store takes one reader at a time, and several replays may share it. */
  private List<Revised> readPage() {
    synchronized (store) {
      return mergePage();
    }
  }

  private List<Revised> mergePage() {
    List<Action> actions = new Archive(store).actions(lastClock, pageActions);
    var merged = new ArrayList<Revised>(actions.size());
    for (Action action : actions) {
      takeRevisedBefore(action.position(), merged);
      merged.add(withRevisions(action));
      lastClock = action.position().clock();
    }
    recordsRead += actions.size();
    if (actions.isEmpty()) {
      takeRevisedBefore(Position.END, merged);
      if (fromClock == 0 && recordsRead != store.recordCount()) {
        throw new IllegalStateException(
            "Partition %d has recorded %d actions, but only %d can be read"
                .formatted(partition, store.recordCount(), recordsRead));
      }
    }
    return merged;
  }

  private void takeRevisedBefore(Position bound, List<Revised> into) {
    for (Revised next = peekRevised();
        next != null && next.action().position().isBefore(bound);
        next = peekRevised()) {
      if (next.action().position().isLive()) {
        throw new IllegalStateException("Revised, but never recorded: " + next.action());
      }
      into.add(revised.remove());
    }
  }

  private Revised withRevisions(Action action) {
    Revised next = peekRevised();
    if (next == null || !next.action().position().equals(action.position())) {
      return Revised.never(action);
    }
    if (!next.action().equals(action)) {
      throw new IllegalStateException(action + " was rewritten as " + next.action());
    }
    return revised.remove();
  }

  private @Nullable Revised peekRevised() {
    if (moreRevised == null) {
      moreRevised = new Archive(store).revised();
    }
    while (revised.isEmpty() && moreRevised.hasNext()) {
      Revised next = moreRevised.next();
      if (next.action().position().clock() >= fromClock) {
        revised.add(next);
      }
    }
    return revised.peek();
  }
}
