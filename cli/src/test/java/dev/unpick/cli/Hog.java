package dev.unpick.cli;

import dev.unpick.node.NodeMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** A node with one more thread, which swallows its errors as a future or a timer would. */
final class Hog {
  /** Set off by a file of this name beside the cluster file, which is deleted when it has begun. */
  enum Feat {
    FILL_THE_HEAP_AND_LET_GO,
    ASK_FOR_TOO_MUCH_AT_ONCE,
    LEAVE_ALMOST_NOTHING
  }

  private static volatile Object held;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the allocation.
  private static volatile Object garbage;

  private Hog() {}

  public static void main(String[] arguments) throws InterruptedException {
    Thread.ofPlatform().daemon().start(() -> obey(Path.of(arguments[0])));
    NodeMain.main(arguments);
  }

  private static void obey(Path clusterFile) {
    while (true) {
      LockSupport.parkNanos(20_000_000);
      for (Feat feat : Feat.values()) {
        try {
          if (Files.deleteIfExists(clusterFile.resolveSibling(feat.name()))) {
            perform(feat);
          }
        } catch (IOException | OutOfMemoryError _) {
          held = null;
        }
      }
    }
  }

  private static void perform(Feat feat) {
    switch (feat) {
      case FILL_THE_HEAP_AND_LET_GO -> {
        while (true) {
          held = new Object[] {held, new byte[4096]};
        }
      }
      case ASK_FOR_TOO_MUCH_AT_ONCE -> held = new byte[Integer.MAX_VALUE - 16];
      case LEAVE_ALMOST_NOTHING -> {
        Runtime heap = Runtime.getRuntime();
        System.gc();
        for (long left = heap.maxMemory() - heap.totalMemory() + heap.freeMemory();
            left > heap.maxMemory() / 12;
            left -= 4136) {
          held = new Object[] {held, new byte[4096]};
        }
        while (true) {
          garbage = new byte[4096];
        }
      }
    }
  }
}
