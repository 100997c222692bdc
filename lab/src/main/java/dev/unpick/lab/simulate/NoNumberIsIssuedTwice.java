package dev.unpick.lab.simulate;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * A serial number that was ever committed, live or in a replay, is given to nobody else. That holds
 * even if its history is then lost.
 */
final class NoNumberIsIssuedTwice implements Checker {
  private record Issued(int partition, String sequence, long number) {}

  private record Holder(long action, String name) {}

  private final Map<Issued, Holder> holders = new HashMap<>();

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append record : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(record.bytes());
      for (Run.Serial serial : action.run().serials()) {
        var issued = new Issued(partition, serial.sequence(), serial.number());
        give(issued, new Holder(action.random(""), serial.name()));
      }
    }
    for (Batch.Put put : batch.puts()) {
      byte[] granted = put.value();
      if (put.space() == Spaces.SERIALS
          && put.key()[0] == Tables.Serials.CLAIMS
          && granted != null) {
        var claim = new Decoder(Arrays.copyOfRange(put.key(), 1, put.key().length));
        long action = claim.fixed();
        var issued = new Issued(partition, claim.text(), new Decoder(granted).number());
        give(issued, new Holder(action, claim.text()));
      }
    }
  }

  private void give(Issued issued, Holder holder) {
    Holder first = holders.computeIfAbsent(issued, _ -> holder);
    require(first.equals(holder), () -> issued + " went to " + first + ", and to " + holder);
  }
}
