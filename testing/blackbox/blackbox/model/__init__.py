"""What the documents say that the graph, the scores and the answers are."""
