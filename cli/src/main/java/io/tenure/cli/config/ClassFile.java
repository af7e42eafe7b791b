package io.tenure.cli.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.tenure.cli.file.StrictFile;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.placement.Rule;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The file for {@code class apply}: classes by name, under {@code classes:} or at the top. */
public final class ClassFile {
  private static final Pattern WRAPPED =
      Pattern.compile("(?m)^[\"']?classes[\"']?\\s*:|\\A\\s*\\{\\s*\"?classes\"?\\s*:");

  record Wrapped(Map<String, ClassEntry> classes) {}

  record Bare(Map<String, ClassEntry> classes) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Bare {}
  }

  private ClassFile() {}

  static Map<String, ClassEntry> read(Path file) {
    if (WRAPPED.matcher(StrictFile.text(file)).find()) {
      return checked(file, StrictFile.read(file, Wrapped.class).classes(), "classes");
    }
    return checked(file, StrictFile.read(file, Bare.class).classes());
  }

  /** Refuses a bad class with its line. The keys lead to the classes within the file. */
  public static Map<String, ClassEntry> checked(
      Path file, Map<String, ClassEntry> classes, String... keys) {
    for (ClassSpec spec : ClassEntry.specs(classes)) {
      for (int i = 0; i < spec.rules().size(); i++) {
        String rule = spec.rules().get(i);
        check(file, () -> Rule.parse(rule), keys, spec.name(), "rules", i);
      }
      check(file, spec::check, keys, spec.name());
    }
    return classes;
  }

  private static void check(Path file, Runnable test, String[] keys, Object... within) {
    try {
      test.run();
    } catch (IllegalArgumentException bad) {
      Object[] path = Stream.concat(Stream.of(keys), Stream.of(within)).toArray();
      throw StrictFile.fault(file, "class " + within[0] + ": " + bad.getMessage(), path);
    }
  }
}
