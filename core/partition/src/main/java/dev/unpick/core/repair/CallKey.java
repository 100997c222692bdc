package dev.unpick.core.repair;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Encoder;

/** How its caller knows a call, wherever and whenever that runs. */
record CallKey(Position parent, int index) {
  byte[] bytes() {
    return new Encoder().position(parent).number(index).toBytes();
  }
}
