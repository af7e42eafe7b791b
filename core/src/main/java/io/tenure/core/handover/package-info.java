/**
 * Passing records from superseded lists to current ones: on demand when a name is touched, and in a
 * paced sweep for the rest, which also clears away what nobody needs.
 */
package io.tenure.core.handover;
