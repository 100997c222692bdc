package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.history.EditInput;
import dev.unpick.node.transport.ReplySink;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTest {
  @Test
  void anEditWeighsWhatItCarries() {
    var fields = Json.MAPPER.createObjectNode().put("note", "x".repeat(200_000));
    var input = new EditInput(EditInput.Kind.UPSERT, "items", "tea", fields, null);
    var edit = new Command.Edit(Caller.of("ann"), "", input, List.of());
    assertThat(new Request(List.of(edit), ReplySink.NONE, 0).roughBytes(0)).isGreaterThan(200_000);
  }

  @Test
  void aTasksReadsAreChargedToItsPrincipal() {
    var request = new Request(List.of(new ReadSetCommand.ListReads("bot a task")), (_, _) -> {}, 0);

    assertThat(request.principal(0)).isEqualTo("bot");
  }
}
