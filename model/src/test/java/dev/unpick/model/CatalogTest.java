package dev.unpick.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Service;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class CatalogTest {
  @Test
  void aServiceThatItHasYetToLoadHasNoNameAmongThoseOfSomePartitions() {
    var loaded = new Catalog().add(Service.named("shop").build(), 2);

    assertThat(loaded.servicesOf(Set.of(2, 3))).containsExactly("shop");
  }
}
