package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;

/**
 * Keeps repeats to a fifth of first attempts, plus a trickle, so that a struggling cluster is never
 * offered much more than a healthy one. Calls that must not be dropped wait their turn here. The
 * most urgent go first, and owners' calls may overdraw by a burst.
 */
final class RetryBudget {
  private static final double BURST = 5_000;
  private static final double PER_FIRST_ATTEMPT = 0.2;
  private static final double PER_SECOND = 500;
  private static final long DRAIN_NANOS = 50_000_000L;

  private final ClientPorts ports;
  private final Map<Call.Urgency, Queue<Call>> waiting = new EnumMap<>(Call.Urgency.class);
  private double tokens = BURST;
  private long refilledAt;
  private boolean draining;

  RetryBudget(ClientPorts ports) {
    this.ports = ports;
    refilledAt = ports.nowNanos();
  }

  void noteFirstAttempt() {
    tokens = Math.min(BURST, tokens + PER_FIRST_ATTEMPT);
  }

  /** Spends a token, if one is free and no earlier call waits for it. */
  boolean trySpend(Call call) {
    return queueOf(call).isEmpty() && spend(call);
  }

  /** Repeats the call once there is a token, or gives it up at its deadline. */
  void await(Call call) {
    queueOf(call).add(call);
    drainLater();
  }

  private Queue<Call> queueOf(Call call) {
    return waiting.computeIfAbsent(call.urgency(), unused -> new ArrayDeque<>());
  }

  private boolean spend(Call call) {
    long now = ports.nowNanos();
    tokens = Math.min(BURST, tokens + (now - refilledAt) * PER_SECOND / 1e9);
    refilledAt = now;
    if (tokens < (call.urgency() == Call.Urgency.CLAIM ? 1 : 1 - BURST)) {
      return false;
    }
    tokens--;
    return true;
  }

  private void drainLater() {
    if (!draining) {
      draining = true;
      ports.after(DRAIN_NANOS, this::drain);
    }
  }

  private void drain() {
    draining = false;
    var calls = new ArrayList<Call>();
    waiting.values().forEach(calls::addAll);
    waiting.clear();
    for (Call call : calls) {
      if (!call.worthRepeating(0)) {
        call.giveUp();
      } else if (spend(call)) {
        call.attempt();
      } else {
        await(call);
      }
    }
  }
}
