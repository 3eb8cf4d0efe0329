# The list of sources showed an analyst another token's source in `next`

## How it showed

It was seen at 15e7778, with no script, and is mended since 7669cd4.

## Cause

A page was cut first and filtered by owner afterwards, so its last name could be anyone's.

## Fix

The leader filters by owner before it cuts the page.

## Test

`admission::an_analyst_takes_and_sees_only_sources_of_its_own`. It checks the names and `next`. With the filter moved back behind the cut it failed, on a page that had none of the analyst's own.

## Cost

The leader passes over other tokens' sources to fill an analyst's page.
