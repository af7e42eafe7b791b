package io.tenure.host.api.config;

import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;

/**
 * A change of classes in words, for the operator to check against what was meant.
 *
 * @param changes old against new, one line for each difference
 * @param harms what makes the change need {@code force}
 * @param remarks values in the rules that no host has
 */
public record ClassReview(List<String> changes, List<String> harms, List<String> remarks) {
  void requireHarmless(boolean forced) {
    if (!harms.isEmpty() && !forced) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "nothing was changed, since %s\nThe change is:\n  %s\nIf that is meant, give --force, or over HTTP \"force\": true"
              .formatted(String.join(", and ", harms), String.join("\n  ", changes)));
    }
  }
}
