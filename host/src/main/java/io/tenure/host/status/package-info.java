/** Puts what each layer of each cluster says about itself into one report. */
package io.tenure.host.status;
