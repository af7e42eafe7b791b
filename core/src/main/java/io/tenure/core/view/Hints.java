package io.tenure.core.view;

import io.tenure.core.port.Address;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.LayoutOrders;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;

/**
 * What control knows that only makes a shard loop quicker or kinder. Nothing safe rests on it.
 *
 * @param graceNanos how much longer than usual exchanges may take
 * @param cutOff whether this host can pass no state on
 * @param voters where the controller's voters are
 * @param relays those through which this host reaches them
 * @param setAside the hosts that have been judged sick
 */
public record Hints(
    long graceNanos,
    boolean cutOff,
    List<Address> voters,
    List<Address> relays,
    Set<String> setAside,
    LayoutOrders orders) {
  /** For calls that would otherwise enter such a host, and wait out their time. */
  public static Refusal cutOffRefusal() {
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "this host's paths to its cluster are broken; use another, and see `tenure status`");
  }
}
