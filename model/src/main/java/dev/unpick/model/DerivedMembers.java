package dev.unpick.model;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.util.List;

/**
 * Jackson writes a member for a record's method such as {@code isRefund()}, though it is no
 * component. Histories and receivers have such members, so they stay, and the record reads past
 * them.
 */
final class DerivedMembers {
  private DerivedMembers() {}

  static SimpleModule ignoredWhenRead() {
    return new SimpleModule("derived members are ignored").setDeserializerModifier(new Ignoring());
  }

  static SimpleModule notWritten() {
    return new SimpleModule("derived members are left out").setSerializerModifier(new Omitting());
  }

  private static List<String> of(BeanDescription type) {
    return type.findProperties().stream()
        .filter(it -> type.isRecordType() && it.hasGetter() && !it.hasConstructorParameter())
        .map(BeanPropertyDefinition::getName)
        .toList();
  }

  private static final class Ignoring extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config, BeanDescription type, BeanDeserializerBuilder builder) {
      of(type).forEach(builder::addIgnorable);
      return builder;
    }
  }

  private static final class Omitting extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> members) {
      List<String> derived = of(type);
      members.removeIf(member -> derived.contains(member.getName()));
      return members;
    }
  }
}
