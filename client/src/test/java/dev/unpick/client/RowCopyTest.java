package dev.unpick.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowCopyTest {
  private final RowCopy copy = new RowCopy(Request.get("shop", "items", "tea"), row(0), "");

  private static ObjectNode row(int count) {
    return Json.read("{\"n\":" + count + "}", ObjectNode.class);
  }

  private void saved(int count, String key, @Nullable String action) {
    var save = (Request.Edit) Request.save("shop", "items", "tea", row(count)).change();
    copy.apply(save, key, copy, action == null ? null : ActionId.parse(action));
  }

  @Test
  void theAnswerToARepeatOfAnOlderSaveLeavesBothPossible_untilTheNextSave() {
    saved(1, "a", null);
    saved(2, "b", "1-2");

    saved(1, "a", "1-1");
    assertThat(copy.left()).containsExactly("{\"n\":2}", "{\"n\":1}");

    saved(1, "c", "1-3");
    assertThat(copy.left()).containsExactly("{\"n\":1}");
  }
}
