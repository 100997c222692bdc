package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.auth.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** CI has promtool check the rules' logic. This checks that a node has what they are about. */
@Timeout(60)
class AlertRulesTest {
  @Test
  void aNodeExportsEveryMetricThatTheRulesUse(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start(Postbox.SERVICES);
        var client = shop.client()) {
      String olga = shop.token("olga", Role.OPERATOR);
      Postbox.outgrowALimit(shop, client);
      String metrics = shop.send(olga, "GET", "/metrics", "").body();

      List<String> used =
          Pattern.compile("unpick_\\w+")
              .matcher(Files.readString(Path.of("../deploy/alerts.yaml")))
              .results()
              .map(MatchResult::group)
              .toList();
      assertThat(used).hasSizeGreaterThan(8);
      for (String name : used) {
        String label = name.startsWith("unpick_repair") ? "repair" : "group";
        String rest = name.startsWith("unpick_certificate") ? " " : "{" + label + "=";
        assertThat(metrics).contains("\n" + name + rest);
      }
      assertThat(client.inspect(olga).backlogs().troubles())
          .singleElement()
          .asString()
          .contains("over its limit");
    }
  }
}
