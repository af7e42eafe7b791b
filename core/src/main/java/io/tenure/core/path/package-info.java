/**
 * Finds the paths from this host that fail while their far end is well, and goes around them.
 *
 * <p>A path is <b>lost</b> if no packet passes, and <b>narrow</b> if only small ones do. A third
 * host that reaches both ends is a <b>way</b>, and a path with no way that may carry states is a
 * <b>dead end</b>. Each thread has connections of its own, and so its own {@code Bypasses}. All
 * write what they find in the host's one {@code PathTable}. Nothing safe depends on any of it.
 */
package io.tenure.core.path;
