/**
 * Shares a host's one thread and its heap among everything that wants them. Start at {@link
 * io.tenure.core.work.WorkScheduler}. This package knows no protocol: only kinds of work, their
 * sizes and their deadlines.
 */
package io.tenure.core.work;
