/** Programs that time the Java interfaces, and print one JSON object. */
package io.tenure.bench;
