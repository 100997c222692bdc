package dev.unpick.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.CafeCluster.Ran;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.testsupport.Ports;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three node processes switch to a build that cannot link with theirs. */
@Timeout(600)
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
class UpgradeCommandTest {
  private static final String NEXT_JAR = "unpick-next.jar";
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path folder;
  private Path file;
  private LocalCluster local;
  private String home;

  @BeforeEach
  void up() throws Exception {
    home = System.setProperty("user.home", folder.toString());
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var text =
        new StringBuilder("name: cafe\ntls: true\nservices: [{name: cafe, partitions: 2}]\n");
    text.append(
        InProcessCafe.BACKUP.replace(
            ".", Files.createDirectory(folder.resolve("backup")).toString()));
    text.append("jars: [{path: '").append(classes).append("'}]\nnodes:\n");
    for (int node = 1; node <= 3; node++) {
      text.append(
          "  - {name: n%d, port: %d, peerPort: %d, memory: 256m}\n"
              .formatted(node, Ports.reserve(), Ports.reserve()));
    }
    file = Files.writeString(folder.resolve("cluster.yaml"), text);
    local = LocalCluster.of(file);
    local.up(_ -> {});
    installNext();
  }

  @AfterEach
  void down() {
    System.setProperty("user.home", home);
    local.kill();
  }

  @Test
  void whatIsRefusedFailsOrIsCancelledChangesNothing() throws Exception {
    String token = ok("token", "pat", "--role=on-call").get("token").asText();
    assertThat(
            run(
                    "upgrade",
                    "next",
                    "--reason=Mine",
                    "--token-file=" + Files.writeString(folder.resolve("pat"), token))
                .out())
        .contains("forbidden");
    assertThat(run("upgrade", "../builds/next", "--reason=A path").out()).contains("It is no path");
    assertThat(run("upgrade", "absent", "--reason=A slip").out()).contains("cannot be run");
    assertThat(run("upgrade", "--cancel", "--reason=None").out()).contains("No upgrade");
    List<Long> processes = processes();

    install("same", launcher(""));
    install("broken", "exit 7");
    assertThat(run("upgrade", "same", "--reason=Again").out()).contains("which it runs now");
    assertThat(run("upgrade", "broken", "--reason=Try").out())
        .contains("changed nothing", "exited with 7");
    assertThat(processes()).isEqualTo(processes);

    local.node("n3").kill();
    ok("upgrade", "next", "--reason=One is down", "--no-wait");
    awaitUpgrade("n3 does not answer");
    assertThat(run("deploy", "--reason=Meanwhile").out()).contains("is under way");
    assertThat(run("status").out()).contains("The upgrade to next is being checked");
    ok("revoke", "bot", "--since=1h", "--apply", "--reason=Repairs go on");
    ok("upgrade", "--cancel", "--reason=Later");
    restart("n3");

    assertThat(local.nodes()).noneMatch(UpgradeCommandTest::runsNext);
    assertThat(ok("audit").toString()).contains("One is down", "cancel-upgrade");
  }

  @Test
  void allSwitchInPlaceWhileWritesGoOn_andOneThatMissedItFollows() throws Exception {
    ok("edit", "cafe.menu", "tea", "price=10", "--insert");
    ok("call", "cafe.order", order("ann"), "--as=bot");
    ok("revoke", "bot", "--since=1h", "--reason=A plan");
    List<Long> processes = processes();
    var isOver = new AtomicBoolean();
    CompletableFuture<Long> written =
        CompletableFuture.supplyAsync(
            () ->
                Stream.generate(isOver::get)
                    .takeWhile(over -> !over)
                    .mapToLong(
                        _ -> ok("call", "cafe.order", order("bob"), "--as=clerk") == null ? 0 : 10)
                    .sum(),
            Thread::startVirtualThread);

    ok("upgrade", "next", "--reason=A new release", "--no-wait");
    Path copy = data("n3").resolve("topology.json");
    String undecided = "";
    while (!undecided.contains("\"upgrade\"")) {
      Thread.sleep(20);
      undecided = Files.exists(copy) ? Files.readString(copy) : "";
    }
    awaitUpgrade("is done");
    local.awaitReady(_ -> {});
    isOver.set(true);

    assertThat(local.nodes()).allMatch(UpgradeCommandTest::runsNext);
    assertThat(processes()).isEqualTo(processes);
    long owed = written.join();
    assertThat(owedBy("bob")).isEqualTo(owed);
    ok("repair", "apply", "1", "--no-limit");
    assertThat(run("get", "cafe.tab", "ann", "--forget-reads").out()).doesNotContain("\"owed\":10");

    ok("backup", "check");

    local.node("n2").kill();
    restart("n2");
    assertThat(runsNext(local.node("n2"))).as("the earlier build hands over").isTrue();

    assertThat(undecided).doesNotContain("SWITCHING");
    local.node("n3").kill();
    Files.delete(data("n3").resolve("upgraded.json"));
    Files.writeString(copy, undecided);
    restart("n3");
    assertThat(runsNext(local.node("n3"))).as("it has asked its peers").isTrue();
  }

  private static String order(String customer) {
    return "{\"customer\":\"%s\",\"item\":\"tea\"}".formatted(customer);
  }

  private long owedBy(String customer) {
    return ok("get", "cafe.tab", customer, "--forget-reads").findValue("owed").asLong();
  }

  private Path data(String node) {
    return local.node(node).spec().data();
  }

  private void restart(String node) {
    local.node(node).start();
    local.node(node).awaitReady(PATIENCE);
  }

  private List<Long> processes() {
    return local.nodes().stream().map(it -> it.process().orElseThrow().pid()).toList();
  }

  private static boolean runsNext(LocalNode node) {
    return node.process().orElseThrow().info().commandLine().orElseThrow().contains(NEXT_JAR);
  }

  private void awaitUpgrade(String words) throws InterruptedException {
    for (String list = ""; !list.contains(words); list = run("node", "list").out()) {
      assertThat(list).doesNotContain("has failed");
      Thread.sleep(200);
    }
  }

  /** This build, but for the version in its handshake. */
  private void installNext() throws IOException {
    String name = "dev/unpick/replication/link/Handshake.class";
    Path jar = folder.resolve(NEXT_JAR);
    try (InputStream in = Objects.requireNonNull(ClassLoader.getSystemResourceAsStream(name));
        var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      String version = LocalNode.LINK_VERSION;
      String next = version.substring(0, version.length() - 1) + "x";
      out.putNextEntry(new ZipEntry(name));
      out.write(
          new String(in.readAllBytes(), ISO_8859_1).replace(version, next).getBytes(ISO_8859_1));
    }
    install("next", launcher(jar + File.pathSeparator));
  }

  private static String launcher(String firstJars) {
    return "exec '%s/bin/java' -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED -cp '%s' %s \"$@\""
        .formatted(
            System.getProperty("java.home"),
            firstJars + System.getProperty("java.class.path"),
            Unpick.class.getName());
  }

  private void install(String build, String script) throws IOException {
    Path launcher = Files.createDirectories(folder.resolve("builds/" + build)).resolve("unpick");
    Files.writeString(launcher, "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  private JsonNode ok(String... arguments) {
    Ran ran = run(arguments);
    assertThat(ran.exitCode()).as("%s: %s", List.of(arguments), ran).isZero();
    return ran.json();
  }

  private Ran run(String... arguments) {
    return InProcessCafe.run(local.cluster(), arguments);
  }
}
