package dev.unpick.lab.bench;

import dev.unpick.lab.apps.BenchApp;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Whether a repair is as quick on an application that it was not tuned to. */
@Command(name = "app", description = "An application with its own damage, traffic and rules.")
final class AppScenario extends Scenario {
  @Parameters(paramLabel = "NAME", description = "Its package in dev.unpick.lab.apps.")
  String name = "";

  @Override
  String recipeName() {
    return "app " + name;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    return repair(find(name), terminal).put("app", name);
  }

  static BenchApp find(String name) {
    String type = BenchApp.class.getPackageName() + "." + name + ".App";
    try {
      return Class.forName(type).asSubclass(BenchApp.class).getConstructor().newInstance();
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new CommandFailure(
          "There is no application %s. It needs a public class %s that implements BenchApp: %s"
              .formatted(name, type, e.getCause() == null ? e : e.getCause()));
    }
  }
}
