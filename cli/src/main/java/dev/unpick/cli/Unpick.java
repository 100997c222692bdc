package dev.unpick.cli;

import dev.unpick.cli.access.LoginCommand;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.cli.access.Times;
import dev.unpick.cli.attach.AttachCommand;
import dev.unpick.cli.backup.BackupCommand;
import dev.unpick.cli.backup.RestoreCommand;
import dev.unpick.cli.cluster.AuditCommand;
import dev.unpick.cli.cluster.DeployCommand;
import dev.unpick.cli.cluster.DownCommand;
import dev.unpick.cli.cluster.NodeCommand;
import dev.unpick.cli.cluster.ReplicaCommand;
import dev.unpick.cli.cluster.RestartCommand;
import dev.unpick.cli.cluster.SecretsCommand;
import dev.unpick.cli.cluster.StatusCommand;
import dev.unpick.cli.cluster.TokenCommand;
import dev.unpick.cli.cluster.UpCommand;
import dev.unpick.cli.cluster.UpgradeCommand;
import dev.unpick.cli.cluster.WebhooksCommand;
import dev.unpick.cli.data.ActivityCommand;
import dev.unpick.cli.data.CallCommand;
import dev.unpick.cli.data.DeclarationsCommand;
import dev.unpick.cli.data.EditCommand;
import dev.unpick.cli.data.GetCommand;
import dev.unpick.cli.data.HistoryCommand;
import dev.unpick.cli.data.SchemaCommand;
import dev.unpick.cli.data.WhyCommand;
import dev.unpick.cli.mirror.MirrorCommand;
import dev.unpick.cli.repair.DecisionCommand;
import dev.unpick.cli.repair.PatchCommand;
import dev.unpick.cli.repair.ReinstateCommand;
import dev.unpick.cli.repair.RepairCommand;
import dev.unpick.cli.repair.RevokeCommand;
import dev.unpick.cli.repair.UnblockCommand;
import dev.unpick.cli.repair.VerifyCommand;
import dev.unpick.cli.transfer.AmendCommand;
import dev.unpick.cli.transfer.EraseCommand;
import dev.unpick.cli.transfer.ExportCommand;
import dev.unpick.cli.transfer.HoldsCommand;
import dev.unpick.cli.transfer.ImportCommand;
import dev.unpick.node.config.ProcessLocale;
import dev.unpick.terminal.CommandProvider;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code unpick} command. */
@Command(
    name = "unpick",
    description = "Revokes one agent and repairs what it did across services.",
    version = Unpick.VERSION,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true,
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      StatusCommand.class,
      NodeCommand.class,
      RevokeCommand.class,
      AmendCommand.class,
      PatchCommand.class,
      RepairCommand.class,
      DecisionCommand.class,
      VerifyCommand.class,
      UnblockCommand.class,
      ReinstateCommand.class,
      WhyCommand.class,
      HistoryCommand.class,
      ActivityCommand.class,
      SchemaCommand.class,
      DeclarationsCommand.class,
      CallCommand.class,
      GetCommand.class,
      EditCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      EraseCommand.class,
      EraseCommand.ListAll.class,
      MirrorCommand.class,
      AttachCommand.class,
      DeployCommand.class,
      RestartCommand.class,
      UpgradeCommand.class,
      ReplicaCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      LoginCommand.class,
      LoginCommand.Logout.class,
      TokenCommand.class,
      AuditCommand.class,
      WebhooksCommand.class,
      SecretsCommand.class
    })
public final class Unpick {
  public static final String VERSION = "unpick 0.7.0";

  /** The script answers these. In the annotation, every command would inherit the text. */
  private static final String SCRIPT_OPTIONS =
      """
      To build a service or a client:
        --java-home   Print the folder of the JDK that Unpick uses.
        --sdk         Print the class path of the SDK.
        --repository  Print the URL of a Maven repository with the SDK, the Java
                        client and the test kit.\
      """;

  private Unpick() {}

  public static void main(String[] arguments) {
    ProcessLocale.pin();
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    var root = new CommandLine(new Unpick());
    Objects.requireNonNull(root.getSubcommands().get("decision")).addSubcommand(new HoldsCommand());
    ServiceLoader.load(CommandProvider.class)
        .forEach(jar -> jar.commands().forEach(root::addSubcommand));
    root.getCommandSpec().usageMessage().footer(SCRIPT_OPTIONS);
    return root.registerConverter(QualifiedName.class, parsing(QualifiedName::parse))
        .registerConverter(BigDecimal.class, parsing(Unpick::amount))
        .registerConverter(Instant.class, parsing(Times::moment))
        .registerConverter(Duration.class, parsing(Times::span))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Failures::usage)
        .setExecutionExceptionHandler(Failures::execution);
  }

  /** Picocli shows only its own exception's message without the name of a class around it. */
  private static <T> ITypeConverter<T> parsing(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static BigDecimal amount(String text) {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("Write an amount as in 25000.00, with no commas", e);
    }
  }
}
