package io.tenure.core.store;

import io.tenure.core.port.Ports;
import io.tenure.core.work.WorkScheduler;
import java.util.Collection;

/** What a store's background work uses. The replicas are a view, which follows the store. */
record Parts(
    Ports ports,
    WorkScheduler work,
    Log log,
    RollCall rollCall,
    LogWriter writer,
    Segments segments,
    Collection<LogReplica> replicas) {}
