package dev.unpick.lab.bench;

import dev.unpick.core.history.History;
import dev.unpick.node.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Starts nodes that record no actions, to measure what recording costs. The product has no such
 * option, so this puts an altered copy of one class before its jars. Those nodes neither encode,
 * replicate, index nor store an action, and so cannot repair or recognise a repeated request.
 */
final class WithoutProvenance {
  private static final String RECORDING_METHOD = "append";

  private WithoutProvenance() {}

  static void start(LocalCluster cluster, Path folder) throws IOException {
    String resource = History.class.getName().replace('.', '/') + ".class";
    Path copy = folder.resolve(resource);
    Files.createDirectories(copy.getParent());
    try (InputStream original = History.class.getResourceAsStream("/" + resource)) {
      Files.write(copy, alter(Objects.requireNonNull(original).readAllBytes()));
    }
    cluster.createSecrets();
    cluster.nodes().forEach(node -> node.start(process -> prepend(folder, process.command())));
  }

  private static byte[] alter(byte[] original) {
    ClassModel model = ClassFile.of().parse(original);
    if (model.methods().stream().filter(WithoutProvenance::records).count() != 1) {
      throw new IllegalStateException(
          "History no longer records in one method " + RECORDING_METHOD);
    }
    ClassTransform emptied =
        (type, element) -> {
          if (element instanceof MethodModel method && records(method)) {
            type.withMethodBody(
                method.methodName(),
                method.methodType(),
                method.flags().flagsMask(),
                CodeBuilder::return_);
          } else {
            type.with(element);
          }
        };
    return ClassFile.of().transformClass(model, emptied);
  }

  private static boolean records(MethodModel method) {
    return method.methodName().equalsString(RECORDING_METHOD);
  }

  /** The start cache holds the original class, so it has to go. */
  private static void prepend(Path folder, List<String> command) {
    command.removeIf(word -> word.startsWith("-XX:AOTCache="));
    int classPath = command.indexOf("-cp") + 1;
    command.set(classPath, folder + File.pathSeparator + command.get(classPath));
  }
}
