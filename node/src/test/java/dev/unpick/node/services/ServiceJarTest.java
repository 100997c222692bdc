package dev.unpick.node.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.exec.Executor;
import dev.unpick.core.exec.Source;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway") // The handlers use neither their context nor their input.
class ServiceJarTest {
  @TempDir Path folder;

  @AutoClose
  private final ExecutorService replica =
      Executors.newSingleThreadExecutor(task -> Fuel.thread("replica", task));

  private Path jar;
  private Service service;

  @BeforeEach
  void load() throws IOException {
    jar = folder.resolve("unruly.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : Unruly.class.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (var in = type.getClassLoader().getResourceAsStream(name)) {
          in.transferTo(out);
        }
      }
      out.putNextEntry(new JarEntry("META-INF/services/dev.unpick.sdk.ServiceProvider"));
      out.write(Unruly.class.getName().getBytes(StandardCharsets.UTF_8));
    }
    service = ServiceJar.load(jar, Map.of()).getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "loop",
        "swallow",
        "locked",
        "stream",
        "branch",
        "trim",
        "find",
        "predicate",
        "whole",
        "pieces",
        "referred",
        "token",
        "line",
        "horizon",
        "skip",
        "delimiter"
      })
  void endlessCodeIsStoppedAndTheNextHandlerRuns(String handler) {
    assertThatThrownBy(() -> run(handler))
        .isInstanceOf(Fuel.Exhausted.class)
        .hasMessageContaining("2000000 calls");
    assertThat(run("ordinary")).isEqualTo("1;?;3;");
  }

  @Test
  void aLoopStopsAtTheSameTurnEveryTime() {
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> run("loop")).isInstanceOf(Fuel.Exhausted.class);
      assertThat(run("turns")).isEqualTo((int) Fuel.STEPS - 1);
    }
  }

  @Test
  void meteredPatternsAnswerAsTheJdksDo() {
    assertThat(run("patterns")).isEqualTo(Unruly.patterns());
    assertThat(run("scanners")).isEqualTo(Unruly.scanners());
  }

  @Test
  void aHandlerMayNotSleep() {
    assertThatThrownBy(() -> run("sleep")).hasMessageContaining("may not sleep");
  }

  @ParameterizedTest
  @ValueSource(strings = {"queue", "join", "lock", "park"})
  void anEndlessWaitIsStoppedAndLeavesNoInterruptForTheEngine(String handler) {
    assertThatThrownBy(() -> run(handler))
        .isInstanceOf(Fuel.Exhausted.class)
        .hasMessageContaining("waiting too long");
    assertThat(run("brief")).isEqualTo(List.of(0xCA, false, "done"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"socket", "channel", "http", "url"})
  void aHandlerMayNotReachTheNetwork(String handler) {
    assertThatThrownBy(() -> run(handler)).hasMessageContaining("Request an outside effect");
  }

  @Test
  void anEndlessRecursionCannotBeCaught() {
    assertThatThrownBy(() -> run("overflow")).hasMessageContaining("nesting 20000 calls");
  }

  @Test
  void aLoopCannotFillTheHeap() {
    assertThatThrownBy(() -> run("hoard")).hasMessageContaining("allocating 128 MB");
  }

  @Test
  void theFirstUserOfAClassDoesNotPayForItsInitializer() {
    assertThat(run("table")).isEqualTo(25_000_000_000_000L);
  }

  @Test
  void norIsItLetOffWhatItHadAllocated() {
    assertThatThrownBy(() -> run("halves")).hasMessageContaining("allocating 128 MB");
  }

  @Test
  void aHandlerDoesNotPayForWhatTheEngineLoadsForItsScans() {
    var catalog = new Catalog().add(service, 1);
    var settings = new Settings("test", Duration.ofDays(1), 16, 32, Fuel::refill);
    var executor = new Executor(catalog, catalog.ofPartition(1), settings);
    var origin = new Origin.Request("ann", List.of(), "", 0);
    var action = new Action(Position.live(1, 1), 1, origin, "k", "scans", 1, Run.CANCELLED);
    String input = "{\"key\":\"k\"}";
    var loaded = new AtomicReference<byte[]>();
    var cold =
        (Source)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Source.class},
                (_, method, _) -> {
                  loaded.set(new byte[1 << 20]);
                  return method.getName().equals("scan") ? List.of() : null;
                });

    Run run =
        CompletableFuture.supplyAsync(
                () -> executor.run(action, input, executor.load(catalog, "scans", 1, input), cold),
                replica)
            .join();

    assertThat(run.answer()).isEmpty();
    assertThat(run.reads().scans()).hasSize(400);
  }

  @Test
  void aJarHasItsOwnClassesAndCannotSeeTheNodes() {
    Class<?> input = service.handlers().getFirst().endpoint().input();
    assertThat(input).isNotEqualTo(Unruly.Input.class);
    assertThatThrownBy(() -> input.getClassLoader().loadClass("dev.unpick.core.Machine"))
        .isInstanceOf(ClassNotFoundException.class);
  }

  @Test
  void mistakesAreNamed() throws IOException {
    assertThatThrownBy(() -> ServiceJar.load(folder.resolve("none.jar"), Map.of()))
        .hasMessageContaining("none.jar does not exist");
    Path text = Files.writeString(folder.resolve("text.jar"), "not a jar");
    assertThatThrownBy(() -> ServiceJar.load(text, Map.of()))
        .hasMessageContaining("text.jar cannot be loaded");
    assertThatThrownBy(() -> ServiceJar.load(folder, Map.of()))
        .hasMessageContaining("META-INF/services/dev.unpick.sdk.ServiceProvider");
    assertThatThrownBy(() -> ServiceJar.load(jar, Map.of("name", "no spaces")))
        .hasMessageContaining("must start with a letter");
  }

  private Object run(String name) {
    Handler<?> handler =
        service.handlers().stream()
            .filter(one -> one.endpoint().name().equals(name))
            .findFirst()
            .orElseThrow();
    try {
      return CompletableFuture.supplyAsync(() -> run(handler), replica).join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  private static Object run(Handler<?> handler) {
    Fuel.refill();
    try {
      return handler.body().run(null, null);
    } finally {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }
}
