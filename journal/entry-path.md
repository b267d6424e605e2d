# What one entry costs a node
