# A `wait_ms` beyond its bound was not refused

An independent tester (a model) found it by trying each documented bound. The gateway cut the wait to ten minutes without a word.

It now answers 400, in the one place where every read's parameters are taken. `answers_have_the_documented_shapes` tries both sides of the bound.
