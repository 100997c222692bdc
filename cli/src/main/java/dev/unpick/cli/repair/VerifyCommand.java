package dev.unpick.cli.repair;

import dev.unpick.backup.Backup;
import dev.unpick.cli.Unpick;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.SmallFile;
import dev.unpick.cli.access.StateFolder;
import dev.unpick.cli.attach.DatabaseOption;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import dev.unpick.verify.DatabaseCheck;
import dev.unpick.verify.SignedReport;
import dev.unpick.verify.SigningKey;
import dev.unpick.verify.Verification;
import dev.unpick.verify.VerifyRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick verify}. */
@Command(
    name = "verify",
    description =
        "Replay history apart from the engine, and sign a report on whether a repair is right."
            + " Exits 3 if it is wrong, or not wholly verified.",
    subcommands = VerifyCommand.Check.class)
public final class VerifyCommand extends ConnectedCommand {
  private static final DateTimeFormatter FILE_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX").withZone(ZoneOffset.UTC);

  @Parameters(
      paramLabel = "REPAIR",
      arity = "0..1",
      description = "The id of a repair that is done.")
  private @Nullable Long repair;

  @Option(
      names = "--from",
      paramLabel = "URL",
      description = "Read this backup, and no node. Default: copy the running cluster.")
  private @Nullable String from;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "With --from, the moment to check. Default: the latest, up to 12 hours after the repair.")
  private @Nullable Instant at;

  @Option(
      names = "--incarnation",
      paramLabel = "NAME",
      description = "With --from, which of those that `backup list` shows.")
  private @Nullable String incarnation;

  @Option(
      names = "--db",
      paramLabel = "URL",
      description = "Compare the rows of this attached database, as `attach` names it. Repeatable.")
  private List<String> databases = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description =
          "A new file for the report. Default: repair-ID-TIME.json. The signature goes to"
              + " FILE.sig.")
  private @Nullable Path out;

  @Option(
      names = "--key",
      paramLabel = "PEM",
      description = "Sign with this Ed25519 key. Default: your own, which the first run makes.",
      converter = SmallFile.class)
  private @Nullable Path keyFile;

  @Option(
      names = "--folder",
      paramLabel = "DIR",
      description = "Where the copy of the stores lies meanwhile. Default: this folder.")
  private Path folder = Path.of(".");

  @Option(names = "--reason", paramLabel = "TEXT", description = "For the audit trail.")
  private String reason = "To verify a repair";

  @Option(
      names = "--unconfined",
      description =
          "Do not keep the cluster's jars from your files and your key. Without Landlock, --from"
              + " needs this.")
  private boolean unconfined;

  @Option(
      names = "--all-history",
      description =
          "Replay all history, also from before the times that the orders name. That checks earlier"
              + " repairs too.")
  private boolean allHistory;

  record Result(String file, SignedReport report) implements TerminalCommand.Judged {
    @Override
    public int exitCode() {
      return report.verification().result() == Verification.Result.VERIFIED ? 0 : NEEDS_ATTENTION;
    }
  }

  @Override
  protected Object run(Terminal terminal) throws Exception {
    if (repair == null) {
      throw usage("Missing required parameter: 'REPAIR'");
    } else if (from == null && (at != null || incarnation != null)) {
      throw usage("--at and --incarnation go with --from");
    } else if (from != null && !unconfined && !VerifyRun.canConfine()) {
      throw new CommandFailure(
          "The replay runs the cluster's jars, and only Linux with Landlock can keep them from your"
              + " signing key. If you trust them, add --unconfined");
    }
    return from == null ? super.run(terminal) : verify(terminal, null);
  }

  @Override
  protected Result run(Terminal terminal, Connection connection) throws Exception {
    return verify(terminal, connection);
  }

  private Result verify(Terminal terminal, @Nullable Connection connection)
      throws IOException, GeneralSecurityException {
    long id = Objects.requireNonNull(repair);
    Path file = newReportFile(id);
    Path publicKey = ownKey().resolveSibling("public.pem");
    SigningKey key =
        keyFile != null ? SigningKey.read(keyFile) : SigningKey.readOrCreate(ownKey(), publicKey);
    SignedReport report = SignedReport.of(outcome(id, terminal, connection), Unpick.VERSION, key);
    String digest = report.write(file, key);
    terminal.say(VerificationText.of(report));
    terminal.say(
        "\nThe signed report is in %s. To check it:\n  unpick verify check %s --public-key %s"
            .formatted(
                file,
                Words.quoted(file.toString()),
                keyFile == null ? Words.quoted(publicKey.toString()) : "PEM"));
    if (connection != null) {
      UnpickClient.await(
          connection
              .operator()
              .noteVerification(
                  id,
                  new Orders.NoteVerification(
                      report.verification().result().toString(), digest, report.signer(), reason)));
    }
    return new Result(file.toString(), report);
  }

  private static Path ownKey() {
    return StateFolder.of("verify").resolve("private.pem");
  }

  /** A mistake here must not wait for the end of the replay. */
  private Path newReportFile(long id) {
    Path file =
        Objects.requireNonNullElse(
            out, Path.of("repair-%d-%s.json".formatted(id, FILE_TIME.format(Instant.now()))));
    if (Files.exists(file) || Files.exists(SignedReport.signatureOf(file))) {
      throw new CommandFailure(file + " or its signature exists. Name a new file with --out");
    }
    for (Path parent : List.of(folder, file.toAbsolutePath().resolveSibling(""))) {
      if (!Files.isDirectory(parent) || !Files.isWritable(parent)) {
        throw new CommandFailure(parent + " is not a folder that you can write in");
      }
    }
    return file;
  }

  private VerifyRun.Outcome outcome(long id, Terminal terminal, @Nullable Connection connection)
      throws IOException {
    try (var run = new VerifyRun(id, folder, unconfined, terminal::progress)) {
      if (allHistory) {
        run.replayAll();
      }
      for (String url : databases) {
        DatabaseOption.run(url, _ -> true); // A wrong URL must not wait for the copy.
        run.addDatabase(copy -> DatabaseOption.run(url, sql -> DatabaseCheck.of(copy, sql)));
      }
      if (connection != null) {
        List<Path> keys = List.of(ownKey(), Objects.requireNonNullElse(keyFile, ownKey()));
        return run.ofCluster(cluster(), connection.client(), connection.token(), reason, keys);
      }
      try (Backup backup = Backup.open(Objects.requireNonNull(from))) {
        return run.ofBackup(backup, incarnation, at);
      }
    }
  }

  @Command(name = "check", description = "Check a report's signature, and show the report.")
  static final class Check extends TerminalCommand {
    @Parameters(
        paramLabel = "REPORT",
        description = "Its signature is in REPORT.sig.",
        converter = SmallFile.class)
    private Path file = Path.of("");

    @Option(
        names = "--public-key",
        required = true,
        paramLabel = "PEM",
        description = "The signer's, as you got it from them.",
        converter = SmallFile.class)
    private Path publicKey = Path.of("");

    @Override
    protected Result run(Terminal terminal) throws IOException {
      SignedReport report = SignedReport.read(file, publicKey);
      terminal.say(
          "The signature is good. It was made at %s, with %s.\n"
              .formatted(report.signedAt(), report.verifier()));
      terminal.say(VerificationText.of(report));
      return new Result(file.toString(), report);
    }
  }
}
