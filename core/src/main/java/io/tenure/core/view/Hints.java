package io.tenure.core.view;

import io.tenure.core.port.Address;
import io.tenure.core.wire.LayoutOrders;
import java.util.List;
import java.util.Set;

/**
 * What control knows that only makes a shard loop quicker or kinder. Nothing safe rests on it.
 *
 * @param graceNanos how much longer than usual exchanges may take
 * @param voters where the controller's voters are
 * @param relays those through which this host reaches them
 * @param setAside the hosts that have been judged sick
 */
public record Hints(
    long graceNanos,
    List<Address> voters,
    List<Address> relays,
    Set<String> setAside,
    LayoutOrders orders) {}
