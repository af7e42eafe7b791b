package io.tenure.cli.config;

import io.tenure.cli.Output;
import io.tenure.core.layout.ClassEffect;
import io.tenure.host.api.config.ClassReview;
import java.util.ArrayList;
import java.util.List;

/** A change of classes, for an operator to read. */
public final class ClassText {
  public static final String NEEDS_FORCE =
      "this change is refused without --force, for the reasons above; nothing was changed";

  private ClassText() {}

  public static String consequences(
      ClassReview review, List<ClassEffect> placement, boolean forced) {
    return table(placement)
        + Output.lines("note: ", review.remarks())
        + Output.lines("cannot be undone: ", review.irreversible())
        + Output.lines(forced ? "forced: " : "needs --force: ", review.harms());
  }

  private static String verdict(ClassEffect effect) {
    String verdict = effect.feasible() ? "can be met" : "CANNOT BE MET";
    return effect.reasons().isEmpty()
        ? verdict
        : verdict + (effect.feasible() ? "; " : ": ") + String.join("; ", effect.reasons());
  }

  public static String table(List<ClassEffect> placement) {
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("CLUSTER", "CLASS", "REPLICAS TO MOVE", "RELAXED SHARDS", "RULES"));
    for (ClassEffect effect : placement) {
      rows.add(
          effect.answered()
              ? List.of(
                  effect.cluster(),
                  effect.className(),
                  effect.replicasToMove(),
                  effect.relaxedShards(),
                  verdict(effect))
              : List.of(effect.cluster(), effect.className(), "?", "?", "no answer"));
    }
    return placement.isEmpty() ? "" : Output.table(rows);
  }
}
