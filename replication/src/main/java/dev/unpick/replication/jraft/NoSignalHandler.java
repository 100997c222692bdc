package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.util.JRaftSignalHandler;

/**
 * Found by JRaft's service loader, and fails to load on purpose: that is the only way to keep JRaft
 * from taking over SIGUSR2. The JVM suspends threads with that signal, so a flight recording would
 * hang its sampler and fill the working directory with JRaft's dumps.
 */
public final class NoSignalHandler implements JRaftSignalHandler {
  public NoSignalHandler() {
    throw new UnsupportedOperationException("SIGUSR2 belongs to the JVM");
  }

  @Override
  public void handle(String signal) {}
}
