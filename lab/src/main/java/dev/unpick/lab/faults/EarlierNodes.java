package dev.unpick.lab.faults;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the lists that a repair has gained since an earlier release as empty. */
final class EarlierNodes extends NopAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  private EarlierNodes() {}

  /** It holds for the whole process. Call it before any repair is read. */
  static void understand() {
    Json.MAPPER.setConfig(
        Json.MAPPER
            .getDeserializationConfig()
            .withInsertedAnnotationIntrospector(new EarlierNodes()));
  }

  @Override
  public @Nullable Boolean hasRequiredMarker(AnnotatedMember member) {
    return mayBeMissing(member) ? Boolean.FALSE : null;
  }

  @Override
  public JsonSetter.Value findSetterInfo(Annotated member) {
    return mayBeMissing(member)
        ? JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)
        : JsonSetter.Value.empty();
  }

  private static boolean mayBeMissing(Annotated annotated) {
    return annotated instanceof AnnotatedMember member
        && member.getDeclaringClass() == RepairView.class
        && member.getRawType() == List.class;
  }
}
