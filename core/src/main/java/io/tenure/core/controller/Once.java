package io.tenure.core.controller;

import io.tenure.core.rpc.Async;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/** Gives a request that the network repeated the first one's outcome, not a refusal for it. */
final class Once<R> {
  private static final int KEPT = 16;

  private final SequencedMap<Long, Async<R>> outcomes = new LinkedHashMap<>();

  Async<R> run(long request, Supplier<Async<R>> work) {
    Async<R> outcome = outcomes.computeIfAbsent(request, first -> Async.attempt(work));
    if (outcomes.size() > KEPT) {
      outcomes.pollFirstEntry();
    }
    return outcome;
  }
}
