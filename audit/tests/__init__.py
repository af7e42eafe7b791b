"""Shows that the judge can fail: each rule is given a record that breaks it."""
