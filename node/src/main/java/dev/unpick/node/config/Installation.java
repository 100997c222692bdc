package dev.unpick.node.config;

import java.util.List;

/** The services and jars on a node's disk, which may be newer than those that it runs. */
public final class Installation {
  private final Cluster running;
  private final List<Long> jarTimes;
  private long fileTime;
  private boolean fileDiffers;

  public Installation(Cluster running) {
    this.running = running;
    jarTimes = jarTimes();
  }

  /** Whether a restart could bring other services, handlers or tables. */
  public synchronized boolean hasChanged() {
    long time = running.file().toFile().lastModified();
    if (time != fileTime) {
      fileTime = time;
      fileDiffers = listsOthers();
    }
    return fileDiffers || !jarTimes().equals(jarTimes);
  }

  private boolean listsOthers() {
    try {
      Cluster listed = ClusterFile.read(running.file());
      return !listed.services().equals(running.services()) || !listed.jars().equals(running.jars());
    } catch (RuntimeException _) {
      // A file that is half written could list anything.
      return true;
    }
  }

  private List<Long> jarTimes() {
    return running.jars().stream().map(jar -> jar.path().toFile().lastModified()).toList();
  }
}
