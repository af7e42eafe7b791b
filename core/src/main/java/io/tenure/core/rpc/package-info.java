/** Typed messages, calls and their results, over the ports. Knows no protocol. */
package io.tenure.core.rpc;
