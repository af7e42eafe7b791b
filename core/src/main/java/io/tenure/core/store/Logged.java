package io.tenure.core.store;

import io.tenure.core.wire.ShardEntry;

/** An entry, and where the log has it. */
record Logged(ShardEntry entry, long address, boolean bodyLost) {}
