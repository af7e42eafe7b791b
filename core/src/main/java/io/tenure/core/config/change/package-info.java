/** The next configuration, as a pure function of the present one and an operator's change. */
package io.tenure.core.config.change;
