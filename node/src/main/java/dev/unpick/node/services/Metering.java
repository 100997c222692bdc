package dev.unpick.node.services;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Calendar;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a class so that every way of running for ever spends {@link Fuel}, and so that it shows
 * {@link OutsideState} what it keeps.
 */
final class Metering {
  private static final ClassDesc FUEL = ClassDesc.of(Fuel.class.getName());
  private static final List<Opcode.Kind> UNLOCK_AND_THROW =
      List.of(
          Opcode.Kind.STORE,
          Opcode.Kind.LOAD,
          Opcode.Kind.MONITOR,
          Opcode.Kind.LOAD,
          Opcode.Kind.THROW_EXCEPTION);

  private static final ClassDesc METERED_JDK = ClassDesc.of(MeteredJdk.class.getName());
  private static final ClassDesc METERED_SCANNER = ClassDesc.of(MeteredScanner.class.getName());
  private static final String SCANNER = "java/util/Scanner";
  private static final Set<String> REPLACED_IN =
      Set.of(
          "java/lang/String",
          "java/lang/Thread",
          "java/net/URL",
          SCANNER,
          "java/util/concurrent/CompletableFuture",
          "java/util/concurrent/TimeUnit",
          "java/util/regex/Matcher",
          "java/util/regex/Pattern");
  private static final Set<String> REPLACEMENTS =
      Stream.of(MeteredJdk.class, MeteredScanner.class)
          .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
          .map(
              method ->
                  method.getName()
                      + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                          .descriptorString())
          .collect(Collectors.toUnmodifiableSet());

  /** Matches a class and method that reach the network or start a process. */
  private static final Pattern REFUSED =
      Pattern.compile(
          "java/net/(Server|Datagram|Multicast)?Socket\\..*|java/net/http/HttpClient\\..*"
              + "|javax/net/(ssl/SSL)?(Server)?SocketFactory\\.create.*"
              + "|java/nio/channels/(Asynchronous)?(ServerSocket|Socket|Datagram)Channel\\..*"
              + "|java/lang/ProcessBuilder\\.start.*|java/lang/Runtime\\.exec");

  private static final DirectMethodHandleDesc BOUNDED_WAIT =
      ConstantDescs.ofCallsiteBootstrap(
          ClassDesc.of(Waits.class.getName()),
          "bootstrap",
          ConstantDescs.CD_CallSite,
          ConstantDescs.CD_MethodHandle);

  private static final Pattern UNORDERED =
      Pattern.compile("java/util/(Set|Map)\\.(of|ofEntries|copyOf)");
  private static final ClassDesc CLOCKS = ClassDesc.of(Clocks.class.getName());
  private static final ClassDesc FIXED_ORDER = ClassDesc.of(FixedOrder.class.getName());
  private static final ClassDesc OUTSIDE_STATE = ClassDesc.of(OutsideState.class.getName());

  /** A method counts as one more call for each so many locals and operands. */
  private static final int SLOTS_PER_FRAME = 128;

  private final ClassFile classFile;
  private final OutsideState outsideState;

  /** The resolver must not load classes: it is asked about ones that are being loaded. */
  Metering(ClassHierarchyResolver hierarchy, OutsideState outsideState) {
    this.outsideState = outsideState;
    classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
  }

  byte[] apply(byte[] original) {
    ClassModel model = classFile.parse(original);
    boolean isOwnCode = outsideState.inspect(model);
    var references = new MethodReferences(model, Metering::isRewritten);
    if (references.areAny()) {
      model = classFile.parse(classFile.transformClass(model, references));
    }
    return classFile.transformClass(
        model,
        (builder, element) -> {
          if (element instanceof MethodModel method && method.code().isPresent()) {
            builder.transformMethod(
                method,
                MethodTransform.transformingCode(
                    CodeTransform.ofStateful(() -> new MeteredCode(method, isOwnCode))));
          } else {
            builder.with(element);
          }
        });
  }

  /** Whether {@link MeteredCode} may do anything about a call. */
  private static boolean isRewritten(InvokeInstruction call) {
    return isReplaced(call)
        || REFUSED.matcher(nameOf(call)).matches()
        || UNORDERED.matcher(nameOf(call)).matches()
        || OutsideState.isRefused(call.method())
        || Clocks.readsAClock(call.method())
        || Clocks.makesACalendar(call.method())
        || (call.opcode() != Opcode.INVOKESPECIAL && Waits.interruptibleFor(call) != null);
  }

  private static boolean isReplaced(InvokeInstruction call) {
    return REPLACED_IN.contains(call.owner().asInternalName())
        && REPLACEMENTS.contains(call.name() + typeWithReceiver(call).descriptorString());
  }

  private static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name();
  }

  private static MethodTypeDesc typeWithReceiver(InvokeInstruction call) {
    return call.opcode() == Opcode.INVOKESTATIC
        ? call.typeSymbol()
        : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
  }

  private static final class MeteredCode implements CodeTransform {
    private final boolean initializer;
    private final boolean linksDynamically;
    private final Set<Label> unlockingBlocks;
    private final Set<Label> passed = new HashSet<>();
    private final Map<Label, Label> gatesByCatchBlock = new LinkedHashMap<>();
    private final boolean isOwnCode;
    private final @Nullable ClassEntry parent;
    private final int frames;

    // The slots of the locals that are added.
    private int interruptedFuel;
    private int fuel;
    private int depth;

    MeteredCode(MethodModel method, boolean isOwnCode) {
      this.isOwnCode = isOwnCode;
      parent = method.parent().orElseThrow().superclass().orElse(null);
      CodeAttribute sizes = method.findAttribute(Attributes.code()).orElseThrow();
      frames = 1 + (sizes.maxLocals() + sizes.maxStack()) / SLOTS_PER_FRAME;
      initializer = method.methodName().equalsString(CLASS_INIT_NAME);
      linksDynamically = method.parent().orElseThrow().majorVersion() >= ClassFile.JAVA_7_VERSION;
      unlockingBlocks = unlockingBlocks(method.code().orElseThrow());
    }

    @Override
    public void atStart(CodeBuilder code) {
      if (initializer) {
        interruptedFuel = code.allocateLocal(TypeKind.REFERENCE);
        code.invokestatic(FUEL, "beginSetUp", MethodTypeDesc.of(FUEL)).astore(interruptedFuel);
      }
      // Even in a method that calls nothing: it may be the lambda of an endless stream.
      fuel = code.allocateLocal(TypeKind.REFERENCE);
      depth = code.allocateLocal(TypeKind.INT);
      code.invokestatic(FUEL, "current", MethodTypeDesc.of(FUEL))
          .dup()
          .astore(fuel)
          .loadConstant(frames)
          .invokevirtual(FUEL, "enter", MethodTypeDesc.of(CD_int, CD_int))
          .istore(depth);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof ExceptionCatch block && !unlockingBlocks.contains(block.handler())) {
        Label gate = gatesByCatchBlock.computeIfAbsent(block.handler(), _ -> code.newLabel());
        code.exceptionCatch(block.tryStart(), block.tryEnd(), gate, block.catchType());
        return;
      }
      if (element instanceof InvokeInstruction call
          && call.owner().asInternalName().startsWith("java")) {
        invokeMetered(code, call);
        return;
      }
      if (element instanceof LabelTarget target) {
        passed.add(target.label());
      } else if (jumpsBack(element)) {
        code.aload(fuel)
            .iload(depth)
            .invokevirtual(FUEL, "resume", MethodTypeDesc.of(CD_void, CD_int));
      } else if (initializer && storesAnObject(element)) {
        code.dup().invokestatic(OUTSIDE_STATE, "keeps", MethodTypeDesc.of(CD_void, CD_Object));
      } else if (initializer && element instanceof ReturnInstruction) {
        code.aload(interruptedFuel)
            .invokestatic(FUEL, "endSetUp", MethodTypeDesc.of(CD_void, FUEL));
      } else if (element instanceof ReturnInstruction) {
        code.aload(fuel)
            .iload(depth)
            .loadConstant(frames)
            .invokevirtual(FUEL, "leave", MethodTypeDesc.of(CD_void, CD_int, CD_int));
      }
      code.with(element);
    }

    /** But for the compiler's own tables of an enum's constants. */
    private static boolean storesAnObject(CodeElement element) {
      return element instanceof FieldInstruction field
          && field.opcode() == Opcode.PUTSTATIC
          && !field.typeSymbol().isPrimitive()
          && !field.name().equalsString("$VALUES")
          && !field.name().stringValue().startsWith("$SwitchMap$");
    }

    /** The gates stand after the code, outside every try block, so what they throw gets out. */
    @Override
    public void atEnd(CodeBuilder code) {
      gatesByCatchBlock.forEach(
          (block, gate) ->
              code.labelBinding(gate)
                  .dup()
                  .aload(fuel)
                  .iload(depth)
                  .invokestatic(
                      FUEL, "caught", MethodTypeDesc.of(CD_void, CD_Throwable, FUEL, CD_int))
                  .goto_(block));
    }

    /** The hidden catch blocks of {@code synchronized}, which only unlock and throw again. */
    private static Set<Label> unlockingBlocks(CodeModel code) {
      List<CodeElement> elements = code.elementList();
      var blocks = new HashSet<Label>();
      for (int i = 0; i < elements.size(); i++) {
        if (elements.get(i) instanceof LabelTarget target
            && elements.subList(i, elements.size()).stream()
                .filter(Instruction.class::isInstance)
                .map(element -> ((Instruction) element).opcode().kind())
                .limit(UNLOCK_AND_THROW.size())
                .toList()
                .equals(UNLOCK_AND_THROW)) {
          blocks.add(target.label());
        }
      }
      return blocks;
    }

    private void invokeMetered(CodeBuilder code, InvokeInstruction call) {
      String owner = call.owner().asInternalName();
      String name = call.name().stringValue();
      MethodTypeDesc type = typeWithReceiver(call);
      String wait =
          linksDynamically && call.opcode() != Opcode.INVOKESPECIAL
              ? Waits.interruptibleFor(call)
              : null;
      if (isReplaced(call)) {
        code.invokestatic(
            call.owner().asInternalName().equals(SCANNER) ? METERED_SCANNER : METERED_JDK,
            name,
            type);
      } else if (REFUSED.matcher(nameOf(call)).matches()) {
        code.ldc(owner.replace('/', '.'))
            .invokestatic(
                METERED_JDK, "refuse", MethodTypeDesc.of(CD_void, ConstantDescs.CD_String))
            .with(call);
      } else if (isOwnCode && OutsideState.isRefused(call.method())) {
        code.aload(fuel)
            .ldc(owner.replace('/', '.') + (name.equals(INIT_NAME) ? "()" : "." + name))
            .invokevirtual(
                FUEL, "refuseInHandler", MethodTypeDesc.of(CD_void, ConstantDescs.CD_String))
            .with(call);
      } else if (isOwnCode && Clocks.readsAClock(call.method())) {
        code.dup().invokestatic(CLOCKS, "beforeReading", takes(InstantSource.class)).with(call);
      } else if (Clocks.makesACalendar(call.method()) && leavesItsObject(call)) {
        code.with(call).dup().invokestatic(CLOCKS, "startAtTheActionsTime", takes(Calendar.class));
      } else if (UNORDERED.matcher(nameOf(call)).matches()) {
        ClassDesc kind = call.owner().asSymbol();
        code.with(call).invokestatic(FIXED_ORDER, "of", MethodTypeDesc.of(kind, kind));
      } else if (wait != null) {
        Kind kind =
            switch (call.opcode()) {
              case INVOKESTATIC -> call.isInterface() ? Kind.INTERFACE_STATIC : Kind.STATIC;
              case INVOKEINTERFACE -> Kind.INTERFACE_VIRTUAL;
              default -> Kind.VIRTUAL;
            };
        var target =
            MethodHandleDesc.ofMethod(kind, call.owner().asSymbol(), wait, call.typeSymbol());
        code.invokedynamic(DynamicCallSiteDesc.of(BOUNDED_WAIT, name, type, target));
      } else {
        code.with(call);
      }
    }

    /** A subclass's call of its parent's constructor leaves nothing on the stack. */
    private boolean leavesItsObject(InvokeInstruction call) {
      return call.opcode() == Opcode.INVOKESTATIC || !call.owner().equals(parent);
    }

    private static MethodTypeDesc takes(Class<?> type) {
      return MethodTypeDesc.of(CD_void, ClassDesc.of(type.getName()));
    }

    private boolean jumpsBack(CodeElement element) {
      return switch (element) {
        case BranchInstruction branch -> passed.contains(branch.target());
        case TableSwitchInstruction table -> anyPassed(table.defaultTarget(), table.cases());
        case LookupSwitchInstruction table -> anyPassed(table.defaultTarget(), table.cases());
        default -> false;
      };
    }

    private boolean anyPassed(Label otherwise, List<SwitchCase> cases) {
      return passed.contains(otherwise)
          || cases.stream().map(SwitchCase::target).anyMatch(passed::contains);
    }
  }
}
