"""Short parts, each aimed at what the main one's group or its random faults cannot reach."""
