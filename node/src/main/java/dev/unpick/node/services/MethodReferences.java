package dev.unpick.node.services;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns some of a class's method references into lambdas, so that each is a call in that class,
 * which {@link Metering} can see.
 */
final class MethodReferences implements ClassTransform {
  private static final ClassDesc FACTORY = ClassDesc.of(LambdaMetafactory.class.getName());

  /** Among the factory's arguments. */
  private static final int TARGET = 1;

  private record Bridge(String name, MethodTypeDesc type, InvokeInstruction call) {}

  private final ClassModel model;
  private final Predicate<InvokeInstruction> wanted;
  private final List<Bridge> bridges = new ArrayList<>();

  MethodReferences(ClassModel model, Predicate<InvokeInstruction> wanted) {
    this.model = model;
    this.wanted = wanted;
  }

  boolean areAny() {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MethodHandleEntry handle && callOf(handle) != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void accept(ClassBuilder builder, ClassElement element) {
    if (element instanceof MethodModel method && method.code().isPresent()) {
      builder.transformMethod(method, MethodTransform.transformingCode(this::redirect));
    } else {
      builder.with(element);
    }
  }

  @Override
  public void atEnd(ClassBuilder builder) {
    for (Bridge bridge : bridges) {
      builder.withMethodBody(
          bridge.name(),
          bridge.type(),
          ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
          code -> write(code, bridge));
    }
  }

  private void redirect(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeDynamicInstruction site
        && site.bootstrapMethod().owner().equals(FACTORY)
        && site.invokedynamic().bootstrap().arguments().get(TARGET)
            instanceof MethodHandleEntry handle
        && callOf(handle) != null) {
      InvokeInstruction call = requireNonNull(callOf(handle));
      // What a lambda captures must have the very types of its method's first parameters.
      MethodTypeDesc type = handle.asSymbol().invocationType();
      for (int i = 0; i < site.typeSymbol().parameterCount(); i++) {
        type = type.changeParameterType(i, site.typeSymbol().parameterType(i));
      }
      var bridge = new Bridge("reference$" + bridges.size(), type, call);
      bridges.add(bridge);
      ConstantDesc[] arguments = site.bootstrapArgs().toArray(ConstantDesc[]::new);
      arguments[TARGET] =
          MethodHandleDesc.ofMethod(
              model.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
              model.thisClass().asSymbol(),
              bridge.name(),
              type);
      code.invokedynamic(
          DynamicCallSiteDesc.of(
              site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), arguments));
    } else {
      code.with(element);
    }
  }

  private static void write(CodeBuilder code, Bridge bridge) {
    if (bridge.call().opcode() == Opcode.INVOKESPECIAL) {
      code.new_(bridge.call().owner()).dup();
    }
    for (int i = 0; i < bridge.type().parameterCount(); i++) {
      code.loadLocal(TypeKind.from(bridge.type().parameterType(i)), code.parameterSlot(i));
    }
    code.with(bridge.call()).return_(TypeKind.from(bridge.type().returnType()));
  }

  /** Null unless it is wanted. */
  private @Nullable InvokeInstruction callOf(MethodHandleEntry handle) {
    Opcode opcode =
        switch (handle.kind()) {
          case MethodHandleInfo.REF_invokeStatic -> Opcode.INVOKESTATIC;
          case MethodHandleInfo.REF_invokeVirtual -> Opcode.INVOKEVIRTUAL;
          case MethodHandleInfo.REF_invokeInterface -> Opcode.INVOKEINTERFACE;
          case MethodHandleInfo.REF_newInvokeSpecial -> Opcode.INVOKESPECIAL;
          default -> null;
        };
    InvokeInstruction call =
        opcode == null ? null : InvokeInstruction.of(opcode, handle.reference());
    return call != null && wanted.test(call) ? call : null;
  }
}
