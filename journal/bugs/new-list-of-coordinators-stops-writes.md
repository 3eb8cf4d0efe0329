# The first coordinator of a new list stopped all writes

Found by a developer (a model), while mending [an abandoned list](abandoned-coordinator-keeps-its-list.md).

## How it showed

One coordinator was started with a list of three new ones. Writes waited for the other two.

## Cause

Its start changed the witnesses at once.

## Fix

A coordinator asks for its settings only once its list could vote. The first version waited for most of the list, and writes still stopped, since witnesses without anchors must hear each other or most of the former ones.

If most witnesses are switched off after their list has taken over, writes must wait, since only they may have some anchors.

## Test

`a_new_list_of_coordinators_takes_effect_only_once_enough_of_it_run`.

## Cost

That start's other settings wait too, and it warns after 10 s.
