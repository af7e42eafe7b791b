package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.protocol.wire.ObjectRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/** All that one {@code --force} accepts. A refusal tells the whole of it. */
final class Harms {
  private final List<String> all = new ArrayList<>();

  void add(String harm) {
    all.add(harm);
  }

  /** Adds nothing if there are no names. */
  void add(String harm, Collection<String> names) {
    if (!names.isEmpty()) {
      add(harm + ": " + Output.oneLine(String.join(", ", new TreeSet<>(names))));
    }
  }

  void addObjects(String harm, Collection<ObjectRef> objects) {
    add(harm, objects.stream().map(each -> each.getClassName() + "/" + each.getId()).toList());
  }

  /** Those that are not among some that have been told already. */
  Harms without(Harms told) {
    var rest = new Harms();
    all.stream().filter(harm -> !told.all.contains(harm)).forEach(rest::add);
    return rest;
  }

  /** Beside a refusal for another reason. */
  void foretell(Consumer<String> progress) {
    all.forEach(harm -> progress.accept(harm + ". That needs --force"));
  }

  void requireAccepted(boolean accepted, Consumer<String> progress) {
    if (!all.isEmpty() && !accepted) {
      throw CommandFailure.refused(String.join(".\n", all) + ". --force does it all the same");
    }
    all.forEach(progress);
  }
}
