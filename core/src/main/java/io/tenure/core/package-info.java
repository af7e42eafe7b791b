/** The protocols, with no I/O of their own. */
package io.tenure.core;
