package io.tenure.host.json;

import com.fasterxml.classmate.ResolvedType;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.victools.jsonschema.generator.CustomDefinition;
import com.github.victools.jsonschema.generator.Option;
import com.github.victools.jsonschema.generator.OptionPreset;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import com.github.victools.jsonschema.generator.SchemaGenerator;
import com.github.victools.jsonschema.generator.SchemaGeneratorConfigBuilder;
import com.github.victools.jsonschema.generator.SchemaVersion;
import io.tenure.core.rpc.Done;
import java.lang.reflect.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** JSON Schemas of records, as {@link Json} reads and writes them. */
public final class Schemas {
  private Schemas() {}

  public static SchemaBuilder builder() {
    var config =
        new SchemaGeneratorConfigBuilder(SchemaVersion.DRAFT_2020_12, OptionPreset.PLAIN_JSON)
            .with(
                Option.DEFINITIONS_FOR_ALL_OBJECTS,
                Option.EXTRA_OPEN_API_FORMAT_VALUES,
                Option.INLINE_NULLABLE_SCHEMAS,
                Option.MAP_VALUES_AS_ADDITIONAL_PROPERTIES,
                Option.PLAIN_DEFINITION_KEYS);
    config
        .forFields()
        .withPropertyNameOverrideResolver(field -> renamed(field.getRawMember()))
        .withTargetTypeOverridesResolver(
            field ->
                field.getRawMember().isAnnotationPresent(Count.class)
                    ? List.of(field.getContext().resolve(long.class))
                    : null)
        .withRequiredCheck(field -> isRequired(field.getRawMember()));
    config
        .forTypesInGeneral()
        .withDefinitionNamingStrategy((key, _) -> name(key.getType().getErasedType()))
        .withCustomDefinitionProvider((type, _) -> special(type));
    return new SchemaGenerator(config.build()).buildMultipleSchemaDefinitions();
  }

  private static @Nullable String renamed(Field field) {
    JsonProperty property = field.getAnnotation(JsonProperty.class);
    return property == null ? null : property.value();
  }

  private static boolean isRequired(Field field) {
    return !RequiredComponents.isOptional(field.getAnnotatedType());
  }

  /** {@code SessionRoutes.Opened} is "SessionOpened". */
  private static String name(Class<?> type) {
    Class<?> outer = type.getEnclosingClass();
    return (outer == null ? "" : name(outer).replaceAll("(Routes|Bodies)$", ""))
        + type.getSimpleName();
  }

  private static @Nullable CustomDefinition special(ResolvedType type) {
    ObjectNode schema = Json.STRICT.createObjectNode();
    if (type.getErasedType() == byte[].class) {
      return new CustomDefinition(schema.put("type", "string").put("format", "byte"), true);
    }
    if (type.getErasedType() == Done.class) {
      return new CustomDefinition(schema.put("type", "object"), true);
    }
    if (type.getErasedType().isEnum()) {
      JsonNode spelt = Json.TOLERANT.valueToTree(type.getErasedType().getEnumConstants());
      return new CustomDefinition(schema.put("type", "string").set("enum", spelt));
    }
    return null;
  }
}
