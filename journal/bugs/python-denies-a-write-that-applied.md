# Python said that a batch was not saved, though it applied

## How it showed

An independent tester (a model) found it, reading the clients' code. A token was revoked during a write, and 10,000 more updates applied than the error allowed.

## Cause

A revocation answers waiting requests with 401, which the client took to prove that nothing was done. So did the console.

## Fix

Both take a 401 to leave the write in doubt. A request whose token loses its role on the way gets 503, since a 403 promises that nothing applies.

## Test

`test_a_batch_whose_token_is_revoked_on_its_way_is_in_doubt`. The 503 and the console's words have none.

## Cost

A batch that was refused at the door with 401 is called doubtful too.
