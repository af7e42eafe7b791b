/** Who owns an object within its home cluster: grants, the queue for them, and an owner's calls. */
package io.tenure.core.ownership;
