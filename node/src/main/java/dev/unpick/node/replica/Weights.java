package dev.unpick.node.replica;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Roughly how much heap a command takes while it waits. */
final class Weights {
  private static final int COMMAND_BYTES = 512;

  private Weights() {}

  static long of(Command command) {
    return COMMAND_BYTES
        + switch (command) {
          case Command.Invoke it -> it.input().length() + of(it.receipts());
          case Command.Edit it ->
              of(it.edit().fields())
                  + it.left().stream().mapToLong(Weights::of).sum()
                  + of(it.receipts());
          case Command.Report it -> Json.write(it.sync()).length();
          case Command.CheckReceipt it -> of(List.of(it.receipt()));
          case ReadSetCommand.AddRead it -> of(List.of(it.read().receipt()));
          default -> 0;
        };
  }

  private static long of(List<Receipt> receipts) {
    long bytes = 0;
    for (Receipt receipt : receipts) {
      bytes += receipt.values().chars();
    }
    return bytes;
  }

  private static long of(@Nullable JsonNode fields) {
    return fields == null ? 0 : Json.write(fields).length();
  }
}
