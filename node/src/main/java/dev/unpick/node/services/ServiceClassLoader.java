package dev.unpick.node.services;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Loads one jar's classes, metered. They see the JDK and the SDK, and none of the node's libraries,
 * so a jar can bring its own versions of those.
 */
final class ServiceClassLoader extends URLClassLoader {
  /** The annotations are shared because the node reads them on a handler's input. */
  private static final List<String> SHARED =
      List.of(
          "dev.unpick.sdk.",
          "org.jspecify.annotations.",
          "com.fasterxml.jackson.annotation.",
          Clocks.class.getName(),
          FixedOrder.class.getName(),
          Fuel.class.getName(),
          MeteredJdk.class.getName(),
          MeteredScanner.class.getName(),
          OutsideState.class.getName(),
          Waits.class.getName());

  private static final ClassLoader NODE = ServiceClassLoader.class.getClassLoader();

  private final OutsideState outsideState = new OutsideState();
  private final Metering metering;

  ServiceClassLoader(Path jar) throws IOException {
    super(
        String.valueOf(jar.getFileName()),
        new URL[] {jar.toUri().toURL()},
        getPlatformClassLoader());
    // A class of an optional library may be missing. That matters only if the code reaches it.
    ClassHierarchyResolver missing =
        _ -> ClassHierarchyResolver.ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object);
    metering =
        new Metering(
            ClassHierarchyResolver.defaultResolver()
                .orElse(ClassHierarchyResolver.ofResourceParsing(this::openClass))
                .orElse(missing)
                .cached(ConcurrentHashMap::new),
            outsideState);
  }

  OutsideState outsideState() {
    return outsideState;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (isShared(name)) {
      return NODE.loadClass(name);
    }
    Fuel interrupted = Fuel.beginSetUp();
    try (InputStream original = openClass(ClassDesc.of(name))) {
      if (original == null) {
        throw new ClassNotFoundException(name + " is not in " + getName());
      }
      byte[] metered = metering.apply(original.readAllBytes());
      return defineClass(name, metered, 0, metered.length);
    } catch (IOException | IllegalArgumentException e) {
      throw new ClassNotFoundException(name + " cannot be loaded: " + e.getMessage(), e);
    } finally {
      Fuel.endSetUp(interrupted);
    }
  }

  private @Nullable InputStream openClass(ClassDesc type) {
    String descriptor = type.descriptorString();
    String path = descriptor.substring(1, descriptor.length() - 1);
    return (isShared(path.replace('/', '.')) ? NODE : this).getResourceAsStream(path + ".class");
  }

  private static boolean isShared(String name) {
    return SHARED.stream().anyMatch(name::startsWith);
  }
}
