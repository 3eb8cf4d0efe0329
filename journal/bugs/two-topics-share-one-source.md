# Two topics could both be bound to one source

## How it showed

An independent tester (a model) found it, reading the feeds' code. Two first feeds under one name both ran, and 100 of their 200 calls were taken for repeats.

## Cause

A binding was a look, a closing and a look. The greater closing wins, so each feed could find its own.

## Fix

A topic is first put forward, by closing one id that stands for it. It is bound only if no other is there afterwards, and of two rivals at least one sees the other. The binding itself is stored as before.

## Test

`feeds::neighbours`, in the scene `or_stops_if_another_topic_was_put_forward_for_its_source`.

## Cost

Two feeds that begin at the same moment may both stop, and each then needs a new name.
