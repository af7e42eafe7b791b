/** How records are bound to JSON and YAML, for request bodies and files alike. */
package io.tenure.host.json;
