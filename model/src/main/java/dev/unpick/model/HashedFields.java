package dev.unpick.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** Finds the fields that a class's own {@code hashCode} may use. */
final class HashedFields {
  private HashedFields() {}

  /** A record's generated method uses all, and so may one that names none. */
  static Predicate<Field> of(Class<?> type) {
    try (InputStream bytes =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return bytes == null ? _ -> true : in(ClassFile.of().parse(bytes.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Predicate<Field> in(ClassModel type) {
    var fields = new HashSet<String>();
    var reached = new HashSet<>(List.of("hashCode"));
    for (var due = new ArrayDeque<>(reached); !due.isEmpty(); ) {
      for (CodeElement step : codeOf(type, due.remove())) {
        if (step instanceof InvokeDynamicInstruction site
            && !site.name().equalsString("makeConcatWithConstants")) {
          return _ -> true;
        } else if (step instanceof FieldInstruction read) {
          fields.add(read.name().stringValue());
        } else if (step instanceof InvokeInstruction call
            && call.owner().equals(type.thisClass())
            && reached.add(call.name().stringValue())) {
          due.add(call.name().stringValue());
        }
      }
    }
    return field -> fields.isEmpty() || fields.contains(field.getName());
  }

  private static List<CodeElement> codeOf(ClassModel type, String method) {
    return type.methods().stream()
        .filter(it -> it.methodName().equalsString(method))
        .flatMap(it -> it.code().stream())
        .flatMap(it -> it.elementStream())
        .toList();
  }
}
