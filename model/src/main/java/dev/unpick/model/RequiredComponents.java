package dev.unpick.model;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Teaches Jackson two things about Java's types: a record's component is required unless it is
 * {@code @Nullable}, and the subtypes of a sealed interface are the ones that it permits.
 */
final class RequiredComponents extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  /** Whether every component that can hold a null counts as {@code @Nullable}. */
  private final boolean takesNulls;

  RequiredComponents(boolean takesNulls) {
    this.takesNulls = takesNulls;
  }

  @Override
  public @Nullable Boolean hasRequiredMarker(AnnotatedMember member) {
    return isRequired(member) ? Boolean.TRUE : super.hasRequiredMarker(member);
  }

  @Override
  public JsonSetter.Value findSetterInfo(Annotated member) {
    return isRequired(member)
        ? JsonSetter.Value.forValueNulls(Nulls.FAIL)
        : super.findSetterInfo(member);
  }

  @Override
  public @Nullable List<NamedType> findSubtypes(Annotated type) {
    Class<?>[] permitted = type.getRawType().getPermittedSubclasses();
    return permitted == null
        ? super.findSubtypes(type)
        : Arrays.stream(permitted).map(NamedType::new).toList();
  }

  private boolean isRequired(Annotated member) {
    if (member instanceof AnnotatedParameter parameter
        && parameter.getDeclaringClass().isRecord()
        && (!takesNulls || parameter.getRawType().isPrimitive())) {
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      return parameter.getOwner().getParameterCount() == components.length
          && !components[parameter.getIndex()]
              .getAnnotatedType()
              .isAnnotationPresent(Nullable.class);
    }
    return false;
  }
}
