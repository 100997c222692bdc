package dev.unpick.attach.journal;

import dev.unpick.model.attach.Sending;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;

/** That a transaction may have inserted rows to be sent, which a person has to look at. */
public record Unsent(Layout table, Sending.Obstacle why) {
  private static final List<Sending.Obstacle> OBSTACLES = List.of(Sending.Obstacle.values());

  void write(Encoder out) {
    out.number(table.id()).constant(why);
  }

  static Unsent read(Decoder in, Layouts layouts) {
    return new Unsent(layouts.byId(in.number()), in.constant(OBSTACLES));
  }
}
