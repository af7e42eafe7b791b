/**
 * Pure functions of a configuration: its chains of lists, which of them are finished, and the next
 * configuration after an operator's change.
 */
package io.tenure.core.config.change;
