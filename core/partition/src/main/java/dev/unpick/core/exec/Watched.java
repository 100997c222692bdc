package dev.unpick.core.exec;

/**
 * A handler's body that its host meters, and of which it can tell whether it could learn anything
 * outside its context. The code of a jar is. Any thread may call it.
 */
public interface Watched {
  /** The engine starts work for the handler, which is not to pay for it. */
  void pause();

  void resume();

  /** Ask after a run, which may have loaded more of the code. */
  boolean mayKeepState();

  /** The same for all its runs. */
  StatefulHandlerCheck bar();
}
