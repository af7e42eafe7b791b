/** The history checker. */
package io.tenure.check;
