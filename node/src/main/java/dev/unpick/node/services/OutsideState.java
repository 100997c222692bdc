package dev.unpick.node.services;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDescs;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the classes that one jar has loaded so far could give a handler something that changes
 * from run to run. If so, the engine runs its handlers twice and compares, so that a cache or a
 * meter passes and a counter does not.
 */
public final class OutsideState {
  private static final Logger LOG = LoggerFactory.getLogger(OutsideState.class);

  /** Calls whose only use is to learn the time or to draw a number. */
  private static final Pattern REFUSED =
      Pattern.compile(
          "java/lang/System\\.currentTimeMillis\\(.*|java/lang/(Strict)?Math\\.random\\(.*"
              + "|java/time/.*\\.(now|dateNow)\\((Ljava/time/ZoneId;)?\\).*"
              + "|java/time/(Clock|InstantSource)\\.(system|tick[MS]).*"
              + "|java/util/(Date|Random|SplittableRandom)\\.<init>\\(\\)V"
              + "|java/util/UUID\\.randomUUID.*|java/util/concurrent/ThreadLocalRandom\\.current.*"
              + "|java/security/SecureRandom\\.(<init>|getInstance).*"
              + "|java/util/random/RandomGenerator\\.(of|getDefault)\\(.*"
              + "|java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V");

  /** Calls that have honest uses too, such as timing something for a log. */
  private static final Pattern DOUBTFUL =
      Pattern.compile(
          "java/lang/System\\.(nanoTime|identityHashCode|getenv|(get|set|clear)Propert).*"
              + "|java/lang/(Long\\.getLong|Integer\\.getInteger|Boolean\\.getBoolean).*"
              + "|java/(time/ZoneId\\.system|util/(TimeZone|Locale)\\.get)Default.*|java/net/InetAddress\\..*"
              + "|java/util/(IdentityHashMap\\.|stream/Collectors\\.toUnmodifiable(Set|Map)).*"
              + "|java/lang/(Thread|Runtime|ProcessHandle|management/.*|invoke/VarHandle)\\..*"
              + "|java/lang/reflect/Field\\.set.*|java/util/(Gregorian)?Calendar\\..*"
              + "|java/io/(RandomAccess)?File.*|java/nio/(file|channels)/.*|javax/crypto/.*");

  /** The first sign that the jar could keep state, or null. */
  private volatile @Nullable String reach;

  /** The provider's, which is the first class that is loaded. */
  private @Nullable String ownPackage;

  OutsideState() {}

  @Nullable String reach() {
    return reach;
  }

  private void found(String className, String sign) {
    reach = className.replace('/', '.') + " " + sign;
    LOG.info("A jar's handlers run twice from now on, since {}", reach);
  }

  /**
   * Looks at a class that is being loaded. Returns whether it is the service's own code. A library
   * may read the clock for reasons that never reach a result, and its user cannot change that.
   */
  synchronized boolean inspect(ClassModel model) {
    String name = model.thisClass().asInternalName();
    String inPackage = name.substring(0, name.lastIndexOf('/') + 1);
    ownPackage = ownPackage == null ? inPackage : ownPackage;
    if (Constants.isLogging(name.replace('/', '.'))) {
      return false;
    }
    if (reach == null) {
      signOfState(model).ifPresent(sign -> found(name, sign));
    }
    return inPackage.equals(ownPackage)
        || mentions(
            model,
            entry ->
                entry instanceof ClassEntry it
                    && it.asInternalName().startsWith("dev/unpick/sdk/"));
  }

  private static Optional<String> signOfState(ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry it && mayVary(it)) {
        return Optional.of("uses " + it.owner().asSymbol().displayName() + "." + it.name());
      }
    }
    return model.methods().stream()
        .filter(OutsideState::changesAStatic)
        .findFirst()
        .map(method -> "sets a static field in " + method.methodName());
  }

  private static boolean mentions(ClassModel model, Predicate<PoolEntry> test) {
    return StreamSupport.stream(model.constantPool().spliterator(), false).anyMatch(test);
  }

  private static boolean changesAStatic(MethodModel method) {
    return !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
        && method.code().stream()
            .flatMap(CodeModel::elementStream)
            .anyMatch(it -> it instanceof FieldInstruction put && put.opcode() == Opcode.PUTSTATIC);
  }

  private static boolean mayVary(MemberRefEntry member) {
    return isRefused(member) || DOUBTFUL.matcher(signature(member)).matches();
  }

  static boolean isRefused(MemberRefEntry member) {
    return REFUSED.matcher(signature(member)).matches();
  }

  static String signature(MemberRefEntry member) {
    return member.owner().asInternalName() + "." + member.name() + member.type();
  }

  /** Called by a class's initializer with each object that it stores in a static field. */
  public static void keeps(@Nullable Object value) {
    Class<?> keeper =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE).getCallerClass();
    if (value != null
        && keeper.getClassLoader() instanceof ServiceClassLoader jar
        && jar.outsideState().reach == null
        && !Constants.isLogging(keeper.getName())
        && !new Constants().include(value)) {
      jar.outsideState().found(keeper.getName(), "has a static " + value.getClass().getTypeName());
    }
  }
}
