# What the fixes of 0.4.1 cost

They have not been timed yet.
