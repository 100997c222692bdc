package dev.unpick.model;

import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a decoded set one order in every process. Jackson makes it a {@link HashSet}. Where the
 * items hash by their values, that order is steady, and recorded runs rest on it. Where they may
 * hash by identity, as enums do, the set keeps the order of the JSON.
 */
final class SetOrder extends SimpleModule {
  private static final long serialVersionUID = 1;

  @Override
  public void setupModule(SetupContext context) {
    context.addAbstractTypeResolver(
        new AbstractTypeResolver() {
          @Override
          public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
            TypeFactory types = config.getTypeFactory();
            return type.isTypeOrSubTypeOf(Set.class)
                    && type.isTypeOrSuperTypeOf(HashSet.class)
                    && mayHashByIdentity(type.getContentType(), types, new HashSet<>())
                ? types.constructSpecializedType(type, LinkedHashSet.class)
                : null;
          }
        });
  }

  private static boolean mayHashByIdentity(JavaType type, TypeFactory types, Set<JavaType> met) {
    if (!met.add(type) || type.isPrimitive() || type.isJavaLangObject()) {
      return false;
    }
    if (type.isCollectionLikeType() || type.isMapLikeType()) {
      return mayHashByIdentity(type.getContentType(), types, met)
          || (type.isMapLikeType() && mayHashByIdentity(type.getKeyType(), types, met));
    }
    Class<?> raw = type.getRawClass();
    if (raw.isEnum() || raw.isArray()) {
      return true;
    }
    if (type.isTypeOrSubTypeOf(JsonNode.class)) {
      return false;
    }
    if (raw.getName().startsWith("java.")) {
      // The JDK's fields say nothing of its hashes, and its abstract types are decoded as values.
      return (type.isConcrete()
              && Arrays.stream(raw.getMethods()).anyMatch(SetOrder::isIdentityHash))
          || type.getBindings().getTypeParameters().stream()
              .anyMatch(part -> mayHashByIdentity(part, types, met));
    }
    return Arrays.stream(raw.getDeclaredMethods()).noneMatch(it -> it.getName().equals("hashCode"))
        || Arrays.stream(raw.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .filter(HashedFields.of(raw))
            .map(field -> types.resolveMemberType(field.getGenericType(), type.getBindings()))
            .anyMatch(member -> mayHashByIdentity(member, types, met));
  }

  private static boolean isIdentityHash(Method method) {
    return method.getName().equals("hashCode") && method.getDeclaringClass() == Object.class;
  }
}
