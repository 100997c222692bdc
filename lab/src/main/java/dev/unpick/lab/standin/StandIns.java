package dev.unpick.lab.standin;

import dev.unpick.connectors.ConnectorConfig;
import dev.unpick.model.Json;
import dev.unpick.node.config.ProcessLocale;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;

/** The mail server and the carrier, as two processes that log to one folder. */
public final class StandIns implements AutoCloseable {
  private static final String MAIL = "mail";
  private static final String CARRIER = "carrier";

  private final List<Process> processes = new ArrayList<>();
  private final String host;
  private int mailPort;
  private int carrierPort;

  private StandIns(String host) {
    this.host = host;
  }

  /** Returns once both listen. Port 0 picks a free one. They go on from the logs in the folder. */
  public static StandIns start(Path folder, int mailPort, int carrierPort, Quirks quirks)
      throws IOException {
    return start(folder, "127.0.0.1", mailPort, carrierPort, quirks);
  }

  /** The same on another address of this machine, for nodes that run elsewhere. */
  public static StandIns start(
      Path folder, String host, int mailPort, int carrierPort, Quirks quirks) throws IOException {
    Files.createDirectories(folder);
    var standIns = new StandIns(host);
    try {
      Process mail = standIns.launch(MAIL, folder, mailPort, quirks);
      Process carrier = standIns.launch(CARRIER, folder, carrierPort, quirks);
      standIns.mailPort = awaitPort(mail, MAIL, folder);
      standIns.carrierPort = awaitPort(carrier, CARRIER, folder);
      return standIns;
    } catch (IOException | RuntimeException e) {
      standIns.close();
      throw e;
    }
  }

  private Process launch(String role, Path folder, int port, Quirks quirks) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms32m",
                "-cp",
                System.getProperty("java.class.path"),
                StandIns.class.getName(),
                role,
                folder.toString(),
                Integer.toString(port),
                Json.write(quirks),
                host)
            .redirectError(folder.resolve(role + ".err").toFile())
            .start();
    processes.add(process);
    return process;
  }

  private static int awaitPort(Process process, String role, Path folder) throws IOException {
    String line = process.inputReader().readLine();
    if (line == null) {
      throw new IOException(
          "The %s stand-in did not start: %s"
              .formatted(role, Files.readString(folder.resolve(role + ".err"))));
    }
    return Integer.parseInt(line);
  }

  /** The connectors {@code mail} and {@code carrier}, for a cluster file. */
  public Map<String, ConnectorConfig> connectors() {
    return Map.of(
        MAIL,
        ConnectorConfig.Smtp.of(host, mailPort, "unpick@stand-in.example"),
        CARRIER,
        ConnectorConfig.Http.of(URI.create("http://" + host + ":" + carrierPort)));
  }

  public List<ProcessHandle> processes() {
    return processes.stream().map(Process::toHandle).toList();
  }

  /**
   * Everything in a folder's logs, in each receiver's order. Read it when nothing is being sent.
   */
  public static List<Received> received(Path folder) throws IOException {
    var all = new ArrayList<Received>();
    ReceiverLog.read(folder.resolve(ReceiverLog.MAIL), all::add);
    ReceiverLog.read(folder.resolve(ReceiverLog.CARRIER), all::add);
    return all;
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }

  /**
   * One stand-in, given its role, folder, port, quirks and host. It prints its port when it
   * listens.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ProcessLocale.pin();
    Path folder = Path.of(arguments[1]);
    int port = Integer.parseInt(arguments[2]);
    Quirks quirks = Json.read(arguments[3], Quirks.class);
    InetAddress address = InetAddress.getByName(arguments[4]);
    if (arguments[0].equals(MAIL)) {
      var log = new ReceiverLog(folder.resolve(ReceiverLog.MAIL));
      System.out.println(new MailServer(address, port, quirks, log).port());
    } else {
      Path file = folder.resolve(ReceiverLog.CARRIER);
      var carrier = new Carrier(quirks, new ReceiverLog(file));
      ReceiverLog.read(file, carrier::remember);
      System.out.println(new CarrierServer(address, port, carrier, quirks).port());
    }
    new CountDownLatch(1).await();
  }
}
