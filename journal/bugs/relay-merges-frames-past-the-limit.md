# A relay could merge its senders' instalments into a frame of over 2 GiB

## How it showed

It was read in the code. Over 32 senders with pieces for one worker at once, or 256 with full instalments, would pass the transport's limit, in every epoch alike. No cluster that large was run.

## Cause

An instalment was bounded for its sender alone, and a relay passes on all that it has for a worker in one frame.

## Fix

On a route with more than one leg, a worker's instalment is at most its share of 1.5 GiB, and longer messages go in pieces.

## Test

`the_instalments_of_all_workers_fit_in_one_frame`, which fails without the share.

## Cost

On such routes, pieces are shorter from 13 workers on, and instalments from 97. With 600 workers an instalment is 1.3 MB and not 8, so a large exchange takes six times as many. That was not timed.
