package dev.unpick.storage.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The threads that read history files besides the store's owner, each with open files of its own. A
 * file that has left its shelf is deleted only when none of them can still come to it.
 */
final class FileReaders {
  private final ColdReads coldReads;
  private final Consumer<HistoryFile> delete;
  private final ArrayDeque<Lookups> idle = new ArrayDeque<>();

  /** For each one in use, the files that have been retired since it was lent. */
  private final Map<Lookups, List<Retired>> lent = new HashMap<>();

  private ReadCaches caches;
  private boolean closed;

  private static final class Retired {
    final HistoryFile file;
    int readers;

    Retired(HistoryFile file, int readers) {
      this.file = file;
      this.readers = readers;
    }
  }

  FileReaders(ReadCaches caches, ColdReads coldReads, Consumer<HistoryFile> delete) {
    this.caches = caches;
    this.coldReads = coldReads;
    this.delete = delete;
  }

  synchronized void resize(ReadCaches resized) {
    caches = resized;
    closeIdle();
  }

  synchronized Lookups lend() {
    Lookups lookups = idle.isEmpty() ? new Lookups(caches, coldReads) : idle.removeLast();
    lent.put(lookups, new ArrayList<>(0));
    return lookups;
  }

  synchronized void takeBack(Lookups lookups) {
    for (Retired retired : Objects.requireNonNull(lent.remove(lookups))) {
      lookups.forget(retired.file);
      if (--retired.readers == 0 && !closed) {
        delete.accept(retired.file);
      }
    }
    if (closed || !lookups.caches.equals(caches)) {
      lookups.close();
    } else {
      idle.add(lookups);
    }
  }

  synchronized void retire(HistoryFile file) {
    idle.forEach(lookups -> lookups.forget(file));
    var retired = new Retired(file, lent.size());
    lent.values().forEach(list -> list.add(retired));
    if (lent.isEmpty()) {
      delete.accept(file);
    }
  }

  synchronized void close() {
    closed = true;
    closeIdle();
  }

  private void closeIdle() {
    idle.forEach(Lookups::close);
    idle.clear();
  }
}
