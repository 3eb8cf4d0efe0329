# One machine with a copy of the store outvoted all the others

## How it showed

In `machine_on_a_copy_outvotes_the_store` the mount of a machine with three workers turns into a copy. The sound worker was put out, and losing that machine lost
acknowledged updates. The script exits 0 since 7669cd4.

## Cause

Voters were drawn by rank, and each had a vote, although a machine's workers share one mount.

## Fix

Voters are spread over the machines, and [a machine has one vote](../identity.md#one-vote-for-each-machine), which most of its nodes decide (`shared_store/voters.rs`,
`vote.rs`).

## Test

`vote::tests::a_machine_has_one_vote_which_most_of_its_nodes_decide` gives three nodes of one machine another answer than two other machines. It was seen to fail with a
vote for each node.

`no_one_machine_outvotes_the_others_about_the_store` gives a whole simulated machine a private store. It was seen to fail with a vote for each node.

## Cost

With two machines that differ, nothing is saved until an operator acts.
