/** Commands, lab and load. */
package io.tenure.cli;
