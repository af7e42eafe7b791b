package io.tenure.core.layout;

import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.config.change.Seats;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.placement.Site;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares saves before and after a change, by what a save needs: a holder that can place the
 * class, and one standby that can, if it has any.
 */
final class SaveReviewer {
  private final Previews previews;
  private final Side before;
  private final Side after;

  /** One configuration, with the clusters' previews under it by class and cluster. */
  private record Side(
      Configuration configuration, ChainIndex chains, Map<List<String>, ClassEffect> effects) {
    Side(Configuration configuration) {
      this(configuration, new ChainIndex(configuration), new HashMap<>());
    }

    void note(List<ClassEffect> found) {
      found.forEach(effect -> effects.put(List.of(effect.className(), effect.cluster()), effect));
    }

    /** For each seat, its keepers' names, the holder first. */
    List<List<String>> lists(ObjectClass type) {
      return chains.ofTable(type.getTable()).stream().map(this::keepers).toList();
    }

    private List<String> keepers(ListChain chain) {
      return chain.getListsList().getLast().getMembersList().stream()
          .map(seat -> Seats.byId(configuration, seat).getCluster())
          .toList();
    }

    List<ClassEffect> of(ObjectClass type, List<String> clusters) {
      return clusters.stream().map(name -> effects.get(List.of(type.getName(), name))).toList();
    }
  }

  SaveReviewer(Previews previews, Configuration present, Configuration planned) {
    this.previews = previews;
    before = new Side(present);
    after = new Side(planned);
  }

  Async<SaveReview> review() {
    List<ObjectClass> all = after.configuration().getClassesList();
    List<String> changed =
        all.stream().filter(type -> !type.equals(was(type))).map(ObjectClass::getName).toList();
    // A cluster plans them in turn, so those that count shards must see the others' first.
    List<ObjectClass> touched =
        all.stream()
            .filter(
                type ->
                    changed.contains(type.getName())
                        || (!changed.isEmpty() && countsShards(type))
                        || !before.lists(type).equals(after.lists(type)))
            .sorted(Comparator.comparing(SaveReviewer::countsShards))
            .toList();
    return preview(touched, after)
        .then(
            effects -> {
              List<ObjectClass> troubled = touched.stream().filter(this::isTroubled).toList();
              List<ClassEffect> placement =
                  effects.stream().filter(each -> changed.contains(each.className())).toList();
              return preview(troubled.stream().map(this::was).toList(), before)
                  .map(_ -> new SaveReview(placement, harms(troubled)));
            });
  }

  private Async<List<ClassEffect>> preview(List<ObjectClass> classes, Side side) {
    if (classes.isEmpty()) {
      return Async.of(List.of());
    }
    return previews
        .effects(classes, side.configuration())
        .map(
            effects -> {
              side.note(effects);
              return effects;
            });
  }

  /** Whether it exists already, and some of its saves would be refused. They may be now, too. */
  private boolean isTroubled(ObjectClass type) {
    return type.getTable() <= before.configuration().getClassesCount()
        && after.lists(type).stream()
            .map(list -> after.of(type, list))
            .anyMatch(keepers -> refuses(keepers.getFirst()) || lacksStandby(keepers));
  }

  private List<String> harms(List<ObjectClass> troubled) {
    var harms = new LinkedHashSet<String>();
    for (ObjectClass type : troubled) {
      List<List<String>> old = before.lists(type);
      List<List<String>> next = after.lists(type);
      for (int seat = 0; seat < old.size(); seat++) {
        String why = whyWorse(before.of(type, old.get(seat)), after.of(type, next.get(seat)));
        if (why != null) {
          harms.add(
              "class %s would stop saving in %s (%s)"
                  .formatted(type.getName(), next.get(seat).getFirst(), why));
        }
      }
    }
    return List.copyOf(harms);
  }

  /** A mend needs no force, even if it is only a partial one. */
  private static @Nullable String whyWorse(List<ClassEffect> was, List<ClassEffect> next) {
    ClassEffect holder = was.getFirst();
    boolean savesSome =
        holder.answered() && (holder.feasible() || holder.unmetShards() < holder.shards());
    if (refuses(next.getFirst())
        && (holder.feasible()
            || (savesSome && next.getFirst().unmetShards() > holder.unmetShards()))) {
      return String.join("; ", next.getFirst().reasons());
    }
    if (savesSome && !lacksStandby(was) && lacksStandby(next)) {
      return next.stream()
          .skip(1)
          .map(
              standby ->
                  "its standby %s cannot save it: %s"
                      .formatted(standby.cluster(), String.join("; ", standby.reasons())))
          .collect(Collectors.joining("; "));
    }
    return null;
  }

  private static boolean refuses(ClassEffect effect) {
    return effect.answered() && !effect.feasible();
  }

  private static boolean lacksStandby(List<ClassEffect> keepers) {
    return keepers.size() > 1 && keepers.stream().skip(1).noneMatch(ClassEffect::feasible);
  }

  /** Empty for a new class. */
  private ObjectClass was(ObjectClass type) {
    return type.getTable() <= before.configuration().getClassesCount()
        ? before.configuration().getClasses(type.getTable() - 1)
        : ObjectClass.getDefaultInstance();
  }

  private static boolean countsShards(ObjectClass type) {
    return Table.of(type).policy().rules().stream()
        .anyMatch(rule -> rule.tag().equals(Site.SHARDS));
  }
}
