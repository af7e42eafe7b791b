package io.tenure.core.config.change;

import static io.tenure.core.config.change.NextConfiguration.invalid;

import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import java.util.List;

/**
 * A <b>closed</b> class grants nothing and takes nothing new, while its owners may still save and
 * let go. Whatever finishes or only repeats what was begun goes on, so closing loses nothing.
 */
public final class Closing {
  private Closing() {}

  public static void requireOpen(ObjectClass type) {
    if (type.getClosed()) {
      throw refusal(type);
    }
  }

  public static Refusal refusal(ObjectClass closed) {
    String name = closed.getName();
    return invalid("class %s is closed; `tenure class reopen %s` opens it again", name, name);
  }

  static String apply(Configuration.Builder next, ConfigChange.Close change, Surroundings world) {
    List<String> older = Gate.keptShutBy(next, world, Release.V0_5);
    if (change.closed() && !older.isEmpty()) {
      throw invalid("this needs release %s on every host; upgrade %s first", Release.V0_5, older);
    }
    ObjectClass.Builder type =
        next.getClassesBuilderList().stream()
            .filter(each -> each.getName().equals(change.className()))
            .findAny()
            .orElseThrow(() -> invalid("there is no such class; `tenure class list` shows them"));
    if (type.getClosed() == change.closed()) {
      return NextConfiguration.NO_CHANGE;
    }
    type.setClosed(change.closed());
    return (change.closed() ? "close class " : "reopen class ") + type.getName();
  }
}
