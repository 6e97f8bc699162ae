package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;

/** Keeps {@code @JsonInclude} from omitting a field that a node requires of its clients. */
final class RequiredFields extends LosslessAnnotations {
  private static final long serialVersionUID = 1;

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
    JsonInclude.Value declared = super.findPropertyInclusion(config, annotated);
    if (!(annotated instanceof AnnotatedMember member) || !member.getDeclaringClass().isRecord()) {
      return declared;
    }
    Class<?> record = member.getDeclaringClass();
    String name = RecordField.jsonNames(record).get(member.getName());
    JsonInclude own = member.getAnnotation(JsonInclude.class);
    JsonInclude ofRecord = Annotations.ofClass(record, JsonInclude.class);
    boolean required =
        RecordField.of(config.constructType(record)).stream()
            .filter(field -> field.name().equals(name) && !field.optional())
            .anyMatch(field -> Omission.of(field, own, ofRecord) == Omission.OF_A_VALUE);
    return required ? declared.withValueInclusion(JsonInclude.Include.NON_NULL) : declared;
  }
}
