package io.tenure.cli.apply;

import io.tenure.cli.Output;
import io.tenure.cli.config.ClassText;
import io.tenure.core.layout.ClassEffect;
import io.tenure.host.api.config.ClassReview;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a group differs from its file, in the order of the changes.
 *
 * @param group null, with version 0, if it is yet to be founded
 * @param stranded what the retirements put out of reach
 * @param unchecked steps that no host can try before the earlier ones are made
 */
record Plan(
    @Nullable String group,
    long version,
    List<String> form,
    List<String> add,
    ClassReview classes,
    List<ClassEffect> placement,
    List<Retirement> retire,
    List<String> stranded,
    List<String> notes,
    List<String> unchecked) {

  /** One change. Without an heir, each cluster gets the nearest. */
  record Retirement(List<String> clusters, @Nullable String heir) {
    String describe() {
      return "retire " + String.join(", ", clusters) + (heir == null ? "" : ", with heir " + heir);
    }
  }

  boolean changesNothing() {
    return add.isEmpty() && classes.changes().isEmpty() && retire.isEmpty();
  }

  String describe(boolean forced) {
    if (changesNothing()) {
      return "nothing differs; group %s stays at version %d\n".formatted(group, version)
          + Output.lines("note: ", notes);
    }
    return (version == 0 ? "a new group\n" : "group %s, at version %d\n".formatted(group, version))
        + Output.lines("+ form ", form)
        + Output.lines("+ add ", add)
        + Output.lines("~ class ", classes.changes())
        + Output.lines("- ", retire.stream().map(Retirement::describe).toList())
        + Output.lines("stranded: ", stranded)
        + Output.lines("cannot be undone: the number of shards in ", form)
        + ClassText.consequences(classes, placement, forced)
        + Output.lines("note: ", notes)
        + Output.lines("not checked until the steps before it are made: ", unchecked);
  }
}
