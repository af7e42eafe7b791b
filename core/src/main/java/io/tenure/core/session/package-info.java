/**
 * Game servers' sessions. Opening, ending and revoking are committed at the controller; renewals
 * live only in the voters' memory. Rests on the controller and the configuration.
 */
package io.tenure.core.session;
