package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.exec.Watched;
import dev.unpick.node.services.ServiceJar;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LabJarTest {
  /** One provider that mentions a file would have every benchmark's replays run four times. */
  @Test
  void noProviderMakesTheJarsHandlersSuspect() {
    var jar = new Layout.Jar(new Relays(), Map.of());

    assertThat(
            ServiceJar.load(jar.path(), jar.settings()).stream()
                .flatMap(it -> it.handlers().stream()))
        .isNotEmpty()
        .noneMatch(handler -> ((Watched) handler.body()).mayKeepState());
  }
}
