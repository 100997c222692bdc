package dev.unpick.node.transport;

import dev.unpick.model.api.Reply;

/** Takes each command's reply as soon as it is there, once, on any thread. It must not block. */
public interface ReplySink {
  ReplySink NONE = (_, _) -> {};

  void accept(int index, Reply reply);

  /** The replies that are still missing will not follow at once. */
  default void flush() {}
}
